package dev.baton.logclient.protocol;

import dev.baton.log.format.BinaryFields;
import dev.baton.log.format.BinaryValue;
import dev.baton.log.route.Segment;
import java.nio.ByteBuffer;

/**
 * The node that writes an epoch which has begun: its predecessor's marker is confirmed, or the
 * route lists it as current. Of two such statements, the one with the higher epoch is newer.
 */
public record Ownership(int epoch, String writer) implements BinaryValue {
  /** Older than every epoch. */
  public static final Ownership UNKNOWN = new Ownership(0, "");

  public static Ownership fromSegment(Segment segment) {
    return new Ownership(segment.id().epoch(), segment.writer());
  }

  static Ownership readFrom(ByteBuffer buffer) {
    return new Ownership(buffer.getInt(), BinaryFields.readString(buffer));
  }

  @Override
  public int encodedBytes() {
    return Integer.BYTES + BinaryFields.measureString(writer);
  }

  @Override
  public void writeTo(ByteBuffer buffer) {
    BinaryFields.writeString(buffer.putInt(epoch), writer);
  }
}
