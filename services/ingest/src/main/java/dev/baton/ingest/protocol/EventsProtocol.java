package dev.baton.ingest.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.common.BatonException;
import dev.baton.common.ErrorCode;
import dev.baton.ingest.decode.BodyDecoder;
import dev.baton.ingest.events.EventsDecoder;
import dev.baton.ingest.events.MessagePackDecoder;
import dev.baton.transport.http.HttpErrors;
import dev.baton.transport.http.HttpResponse;
import dev.baton.transport.http.RequestHead;
import java.util.Objects;

/** The Events API. A body is JSON unless it is declared to be MessagePack. */
public enum EventsProtocol implements Protocol {
  BATCH,
  SINGLE_EVENT;

  private static final byte[] ACCEPTED = "{\"status\":202},".getBytes(UTF_8);

  @Override
  public String label() {
    return "events";
  }

  @Override
  public BodyDecoder selectDecoder(RequestHead head) {
    String dataset = head.pathParameter("dataset");
    EventsDecoder decoder =
        switch (this) {
          case BATCH -> new EventsDecoder.OfBatch(dataset);
          case SINGLE_EVENT ->
              new EventsDecoder.OfSingleEvent(
                  dataset,
                  readHeader(head, "x-honeycomb-event-time"),
                  readHeader(head, "x-honeycomb-samplerate"));
        };
    return Protocol.readMediaType(head).endsWith("msgpack")
        ? new MessagePackDecoder(decoder)
        : decoder;
  }

  @Override
  public HttpResponse createSuccess(RequestHead head, int eventCount) {
    if (eventCount == 0 && readHeader(head, "user-agent").startsWith("Vector/")) {
      // Vector's health check posts an empty batch, and passes only on 400.
      return HttpErrors.toJsonResponse(
          new BatonException(ErrorCode.INVALID_INPUT, "the batch has no events"));
    }
    return HttpResponse.of(
        200, "application/json", this == BATCH ? encodeStatuses(eventCount) : "{}".getBytes(UTF_8));
  }

  @Override
  public HttpResponse createFailure(RequestHead head, BatonException error, int retryAfterSeconds) {
    return HttpErrors.toJsonResponse(error);
  }

  private static byte[] encodeStatuses(int eventCount) {
    byte[] body = new byte[Math.max(2, 1 + eventCount * ACCEPTED.length)];
    for (int i = 0; i < eventCount; i++) {
      System.arraycopy(ACCEPTED, 0, body, 1 + i * ACCEPTED.length, ACCEPTED.length);
    }
    body[0] = '[';
    body[body.length - 1] = ']';
    return body;
  }

  private static String readHeader(RequestHead head, String name) {
    return Objects.requireNonNullElse(head.header(name), "");
  }
}
