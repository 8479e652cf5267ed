package dev.baton.ingest.events;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.block.BlockBuilder;
import dev.baton.block.BlockLimitException;
import dev.baton.common.InvalidInputException;
import dev.baton.ingest.decode.EventSink;
import dev.baton.ingest.decode.Slice;
import dev.baton.ingest.json.JsonReader;
import java.math.BigDecimal;
import java.util.List;

/** Reads the JSON of one Events API request into a sink. */
final class EventsParser {
  private static final byte[] DATA = "data".getBytes(UTF_8);
  private static final byte[] TIME = "time".getBytes(UTF_8);
  private static final byte[] SAMPLE_RATE = "samplerate".getBytes(UTF_8);
  private static final byte[] SPAN_ID = "trace.span_id".getBytes(UTF_8);

  /** These are not JSON, but Python's encoder writes them. */
  private static final List<String> NON_FINITE_LITERALS = List.of("NaN", "Infinity", "-Infinity");

  private final JsonReader json;
  private final EventSink sink;
  private final BlockBuilder builder;
  private final int spanIdField;
  private final byte[] bodyArray;

  /** Until this is set, the bytes of each known name are also its JSON. */
  private boolean hasEscapedName;

  EventsParser(Slice body, String dataset, EventSink sink) {
    this.json = new JsonReader(body);
    this.sink = sink;
    this.builder = sink.builder();
    this.spanIdField = builder.resolveField(SPAN_ID);
    this.bodyArray = body.array();
    byte[] name = dataset.getBytes(UTF_8);
    builder.setDataset(name, 0, name.length);
  }

  /** Reads an array of objects with {@code data}, {@code time} and {@code samplerate}. */
  void readBatch() {
    json.beginArray();
    try {
      while (json.advanceToElement()) {
        readEnvelope();
      }
    } catch (BlockLimitException e) {
      throw e;
    } catch (InvalidInputException e) {
      throw new InvalidInputException("event " + builder.rowCount() + ": " + e.getMessage(), e);
    }
    json.requireEnd();
  }

  /** Reads one object of fields. {@code time} and {@code sampleRate} may be empty. */
  void readSingleEvent(String time, String sampleRate) {
    int start = json.position();
    sink.beginEvent();
    byte[] timeText = time.getBytes(UTF_8);
    EventTimes.applyTime(timeText, 0, timeText.length, sink);
    builder.setSampleRate(parseSampleRate(sampleRate));
    readFields();
    sink.endEvent(json.position() - start);
    json.requireEnd();
  }

  private void readEnvelope() {
    json.beginObject();
    int start = json.position();
    boolean hasData = false;
    sink.beginEvent();
    while (json.readNextName()) {
      if (json.skipNull()) {
        continue;
      }
      if (isName(DATA)) {
        hasData = true;
        readFields();
      } else if (isName(TIME)) {
        json.readValueAsText();
        EventTimes.applyTime(json.text(), json.textOffset(), json.textLength(), sink);
      } else if (isName(SAMPLE_RATE)) {
        json.readValueAsText();
        boolean isOne = json.textLength() == 1 && json.text()[json.textOffset()] == '1';
        builder.setSampleRate(isOne ? 1 : parseSampleRate(json.abbreviateText()));
      } else {
        json.skipValue();
      }
    }
    if (!hasData) {
      throw new InvalidInputException("\"data\" is missing; it must be an object of fields");
    }
    sink.endEvent(json.position() - start);
  }

  private void readFields() {
    if (json.peekByte() != '{') {
      json.readCompactValue();
      throw new InvalidInputException(
          "data " + json.abbreviateText() + " is not an object of fields");
    }
    for (json.beginObject(); json.beginNextName(); ) {
      int field = readFieldName();
      switch (json.peekByte()) {
        case '"' -> readString(field);
        case 't', 'f' -> builder.putBoolean(field, json.readBoolean());
        case '{', '[', 'n' -> {
          json.readCompactValue();
          putTextAsJson(field);
        }
        case 'N', 'I', '-' -> readPossiblyNonFiniteNumber(field);
        default -> readNumber(field);
      }
    }
  }

  private int readFieldName() {
    int length = hasEscapedName ? -1 : builder.matchPredictedField(bodyArray, json.position());
    if (length >= 0 && json.skipName(length)) {
      return builder.resolvePredictedField();
    }
    json.finishName();
    hasEscapedName |= json.isTextConverted();
    return sink.resolveField(json.text(), json.textOffset(), json.textLength());
  }

  private void readString(int field) {
    json.readString();
    sink.putString(field, json.text(), json.textOffset(), json.textLength());
    if (field == spanIdField && json.textLength() > 0) {
      sink.markSelfIdentifying();
    }
  }

  private void readPossiblyNonFiniteNumber(int field) {
    for (String literal : NON_FINITE_LITERALS) {
      if (json.skipLiteral(literal)) {
        builder.putDouble(field, Double.parseDouble(literal));
        return;
      }
    }
    readNumber(field);
  }

  private void readNumber(int field) {
    switch (json.readNumber()) {
      case LONG -> builder.putLong(field, json.longValue());
      case BIG_INTEGER -> putTextAsJson(field);
      case DECIMAL -> {
        double value = json.parseDouble();
        if (Double.isFinite(value)) {
          builder.putDouble(field, value);
        } else {
          putTextAsJson(field);
        }
      }
    }
  }

  private void putTextAsJson(int field) {
    sink.putJson(field, json.text(), json.textOffset(), json.textLength());
  }

  /** Compares the current name with {@code lowerCaseName}, ignoring letter case. */
  private boolean isName(byte[] lowerCaseName) {
    if (json.textLength() != lowerCaseName.length) {
      return false;
    }
    for (int i = 0; i < lowerCaseName.length; i++) {
      if ((json.text()[json.textOffset() + i] | 0x20) != lowerCaseName[i]) {
        return false;
      }
    }
    return true;
  }

  /** Clients send 0 or nothing for an event that was not sampled. */
  private static int parseSampleRate(String text) {
    try {
      int rate = text.isBlank() ? 0 : new BigDecimal(text.strip()).intValueExact();
      if (rate >= 0) {
        return Math.max(1, rate);
      }
    } catch (NumberFormatException | ArithmeticException _) {
      // Reported below.
    }
    throw new InvalidInputException(
        "samplerate \"%s\" is not an integer from 1 to %d".formatted(text, Integer.MAX_VALUE));
  }
}
