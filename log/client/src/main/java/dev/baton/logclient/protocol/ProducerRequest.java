package dev.baton.logclient.protocol;

import dev.baton.log.format.BinaryFields;
import dev.baton.log.format.BinaryValue;
import java.nio.ByteBuffer;
import java.util.List;

/** A request on a producer's connection to an ingest node. */
public sealed interface ProducerRequest extends BinaryValue
    permits AppendRequest, ProducerRequest.Lookup {
  static ProducerRequest readFrom(ByteBuffer buffer) {
    return buffer.get(buffer.position()) == Lookup.TAG
        ? Lookup.readFrom(buffer)
        : AppendRequest.readFrom(buffer);
  }

  /** Asks who writes some partitions. */
  record Lookup(List<TailRequest> requests) implements ProducerRequest {
    /**
     * An append has no tag in release 0.1.0. It starts with its partition, which is not negative.
     */
    private static final byte TAG = -1;

    static Lookup readFrom(ByteBuffer buffer) {
      return new Lookup(
          BinaryFields.readList(buffer.position(buffer.position() + 1), TailRequest::readFrom));
    }

    @Override
    public int encodedBytes() {
      return 1 + BinaryFields.measureList(requests);
    }

    @Override
    public void writeTo(ByteBuffer buffer) {
      BinaryFields.writeList(buffer.put(TAG), requests);
    }
  }
}
