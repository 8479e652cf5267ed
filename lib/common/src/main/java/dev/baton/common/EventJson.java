package dev.baton.common;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;

/**
 * Parses JSON that contains stored events. Ingest accepts longer names and numbers than Jackson's
 * defaults do, and repeated names in nested values; one such event must not stop a reader.
 */
public final class EventJson {
  private static final ObjectMapper MAPPER =
      new ObjectMapper(
          JsonFactory.builder()
              .streamReadConstraints(
                  StreamReadConstraints.builder()
                      .maxNameLength(Integer.MAX_VALUE)
                      .maxNumberLength(Integer.MAX_VALUE)
                      .build())
              .enable(StreamReadFeature.USE_FAST_BIG_NUMBER_PARSER)
              .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
              .build());

  private EventJson() {}

  /** Throws {@link InvalidInputException} unless {@code bytes} start with a JSON value. */
  public static JsonNode parseTree(byte[] bytes) {
    try {
      return MAPPER.readTree(bytes);
    } catch (IOException e) {
      throw new InvalidInputException("syntax error: " + e.getMessage(), e);
    }
  }
}
