package dev.baton.logclient.protocol;

import dev.baton.log.format.BinaryFields;
import dev.baton.log.format.BinaryValue;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link TailRequest}; {@code report} is absent unless the node is the writer. */
public record TailReply(Ownership ownership, @Nullable TailReport report) implements BinaryValue {
  static TailReply readFrom(ByteBuffer buffer) {
    return new TailReply(
        Ownership.readFrom(buffer), BinaryFields.readOptional(buffer, TailReport::readFrom));
  }

  @Override
  public int encodedBytes() {
    return ownership.encodedBytes() + BinaryFields.measureOptional(report);
  }

  @Override
  public void writeTo(ByteBuffer buffer) {
    ownership.writeTo(buffer);
    BinaryFields.writeOptional(buffer, report);
  }
}
