package dev.baton.common;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A TCP address, written as {@code host:port}. */
public record Endpoint(String host, int port) {
  private static final Pattern FORMAT = Pattern.compile("(\\S+):(\\d{1,5})");

  /** Parses {@code host:port}. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Endpoint parse(String text) {
    Matcher matcher = FORMAT.matcher(text.strip());
    if (!matcher.matches() || Integer.parseInt(matcher.group(2)) > 65_535) {
      throw new InvalidInputException("address \"" + text + "\" must have the form host:port");
    }
    return new Endpoint(matcher.group(1), Integer.parseInt(matcher.group(2)));
  }

  /** Resolves the host name, which may block. */
  public InetSocketAddress toSocketAddress() {
    return new InetSocketAddress(host, port);
  }

  @JsonValue
  @Override
  public String toString() {
    return host + ":" + port;
  }
}
