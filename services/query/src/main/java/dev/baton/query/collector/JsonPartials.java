package dev.baton.query.collector;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.util.ByteBufferBackedInputStream;
import dev.baton.common.Json;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.function.Consumer;

/** Partial results that are JSON arrays, of which only one element is in memory at a time. */
final class JsonPartials {
  private JsonPartials() {}

  static void writeElements(OutputStream output, Iterator<?> elements) throws IOException {
    Json.MAPPER.writeValue(output, elements);
  }

  static <T> void readElements(ByteBuffer partial, Class<T> type, Consumer<T> consumer) {
    try (MappingIterator<T> elements =
        Json.MAPPER.readerFor(type).readValues(new ByteBufferBackedInputStream(partial))) {
      elements.forEachRemaining(consumer);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
