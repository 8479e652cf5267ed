package dev.baton.log.route;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.common.Json;
import dev.baton.log.Checkpoint;
import dev.baton.log.Position;
import dev.baton.log.segment.SegmentId;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

class SegmentTest {
  private static final Segment OPEN = Segment.ofOpen(new SegmentId(1, 2, 3), "blue", "ingest-1");
  private static final Checkpoint END = new Checkpoint(new Position(2, 4), 5, 6);

  @Test
  void statesOfTheFirstReleaseKeepTheirJson() {
    String prefix =
        "{'id':{'partition':1,'epoch':2,'nonce':3},'log_cluster':'blue','writer':'ingest-1',";

    assertThat(formatJson(OPEN)).isEqualTo(prefix + "'pending':false}");
    assertThat(formatJson(OPEN.withState(new SegmentState.Pending())))
        .isEqualTo(prefix + "'pending':true}");
    assertThat(formatJson(OPEN.withState(new SegmentState.Sealed(END))))
        .isEqualTo(
            prefix
                + "'pending':false,'end':{'position':{'epoch':2,'offset':4},'sequence':5,'checksum':6}}");
  }

  @Test
  void everyStateSurvivesSerialization() {
    SegmentCopy copy =
        new SegmentCopy(new SegmentId(1, 2, 9), "green", END, List.of(new SegmentCopy.Chunk(4, 0)));
    for (SegmentState state :
        List.of(
            new SegmentState.Pending(),
            new SegmentState.Open(),
            new SegmentState.Sealed(END),
            new SegmentState.Evacuated(END, "timeout"),
            new SegmentState.Abandoned(END))) {
      Segment segment = OPEN.withState(state).withCopy(copy);
      assertThat(Json.parse(Json.toBytes(segment), Segment.class)).isEqualTo(segment);
    }
  }

  private static String formatJson(Segment segment) {
    return new String(Json.toBytes(segment), StandardCharsets.UTF_8).replace("\"", "'");
  }
}
