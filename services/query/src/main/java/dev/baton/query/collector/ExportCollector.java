package dev.baton.query.collector;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.baton.common.Json;
import dev.baton.common.MemoryPool;
import dev.baton.query.protocol.Frames;
import dev.baton.query.spec.Coverage;
import dev.baton.replica.StoredBlock;
import dev.baton.scan.MemoryMeter;
import dev.baton.scan.RowSelection;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** One page of a partition's events, in sequence order. */
final class ExportCollector implements Collector {
  /** A page ends with the event that reaches this size. */
  private static final long MAX_PAGE_BYTES =
      Math.min(24 << 20, MemoryPool.QUERIES.limitBytes() / 32);

  private final int limit;
  private final MemoryMeter memory;
  private final List<byte[]> events = new ArrayList<>();
  private long nextSequence;
  private long byteCount;

  ExportCollector(long fromSequence, int limit, MemoryMeter memory) {
    this.memory = memory;
    this.nextSequence = fromSequence;
    this.limit = limit;
  }

  @Override
  public boolean addBlock(int partition, StoredBlock stored, RowSelection rows) {
    EventRenderer renderer = new EventRenderer(partition, stored);
    int rowCount = stored.header().rowCount();
    for (int row = renderer.addresses().findFirstRow(nextSequence); row < rowCount; row++) {
      events.add(renderer.renderEvent(row));
      byteCount += events.getLast().length;
      memory.addBytes(events.getLast().length);
      nextSequence = renderer.addresses().getSequence(row) + 1;
      if (events.size() == limit || byteCount >= MAX_PAGE_BYTES) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void writePartial(OutputStream output) throws IOException {
    for (byte[] event : events) {
      Frames.writeFrame(output, event);
    }
    Frames.writeFrame(output, Json.toBytes(nextSequence));
  }

  @Override
  public void mergePartial(ByteBuffer partial) {
    memory.addBytes(partial.remaining());
    while (partial.hasRemaining()) {
      events.add(Frames.readFrame(partial));
    }
    nextSequence = Json.parse(events.removeLast(), Long.class);
  }

  @Override
  public PassResult finishPass(List<Coverage> coverage) {
    return new PassResult.Answer(coverage, this::writeAnswer);
  }

  private void writeAnswer(JsonGenerator json) throws IOException {
    EventRenderer.writeEvents(json, events);
    json.writeNumberField("next_sequence", nextSequence);
  }
}
