package dev.baton.transport.http;

/** A request with its whole body. */
public interface HttpRequest extends RequestHead {
  byte[] body();
}
