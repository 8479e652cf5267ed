package dev.baton.query.collector;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.baton.block.EventJsonWriter;
import dev.baton.common.Json;
import dev.baton.log.Position;
import dev.baton.replica.RowAddresses;
import dev.baton.replica.StoredBlock;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.List;

/** Renders rows of one stored block as event objects. */
final class EventRenderer {
  private final int partition;
  private final EventJsonWriter writer;
  private final RowAddresses addresses;

  EventRenderer(int partition, StoredBlock stored) {
    this.partition = partition;
    this.writer = new EventJsonWriter(stored.openBlock());
    this.addresses = stored.readAddresses();
  }

  RowAddresses addresses() {
    return addresses;
  }

  byte[] renderEvent(int row) {
    ByteArrayOutputStream event = new ByteArrayOutputStream(0);
    try (JsonGenerator json = Json.MAPPER.getFactory().createGenerator(event)) {
      Position position = addresses.getPosition(row);
      json.writeStartObject();
      writer.writeEventFields(
          json, row, partition, position.epoch(), position.offset(), addresses.getSequence(row));
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return event.toByteArray();
  }

  /** Returns the time of a rendered event, which precedes its data. */
  static Instant parseTime(byte[] event) {
    try (JsonParser json = Json.MAPPER.createParser(event)) {
      while (json.nextValue() != JsonToken.VALUE_STRING || !json.currentName().equals("time")) {}
      return Instant.parse(json.getText());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Writes the field {@code events} without parsing them. {@code json} must write to a stream. */
  static void writeEvents(JsonGenerator json, List<byte[]> events) throws IOException {
    json.writeArrayFieldStart("events");
    json.flush();
    OutputStream output = (OutputStream) json.getOutputTarget();
    for (int index = 0; index < events.size(); index++) {
      if (index > 0) {
        output.write(',');
      }
      output.write(events.get(index));
    }
    json.writeEndArray();
  }
}
