package dev.baton.log.state;

import dev.baton.log.Position;
import dev.baton.log.format.BinaryFields;
import dev.baton.log.format.BinaryValue;
import dev.baton.log.format.IdRun;
import dev.baton.log.format.RecordState;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The part of a writer's confirmed state that a standby lacks.
 *
 * @param isComplete whether {@code runs} has all missing IDs up to {@code end}
 */
public record StateDelta(List<IdRun> runs, boolean isComplete, Position end, RecordState stamp)
    implements BinaryValue {
  public static StateDelta readFrom(ByteBuffer buffer) {
    return new StateDelta(
        BinaryFields.readList(buffer, IdRun::readFrom),
        BinaryFields.readBoolean(buffer),
        BinaryFields.readPosition(buffer),
        RecordState.readFrom(buffer));
  }

  public int idCount() {
    return runs.stream().mapToInt(IdRun::idCount).sum();
  }

  @Override
  public int encodedBytes() {
    return BinaryFields.measureList(runs) + 1 + BinaryFields.POSITION_BYTES + stamp.encodedBytes();
  }

  @Override
  public void writeTo(ByteBuffer buffer) {
    BinaryFields.writeList(buffer, runs);
    BinaryFields.writeBoolean(buffer, isComplete);
    BinaryFields.writePosition(buffer, end);
    stamp.writeTo(buffer);
  }
}
