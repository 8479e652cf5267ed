package dev.baton.transport.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.common.ManualEventLoop;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Durations are in virtual time. */
class LossSamplerTest {
  private final ManualEventLoop loop = new ManualEventLoop();
  private final LossHistory history = new LossHistory();
  private long retransmissionCount;
  private final List<LossSampler> connections =
      Stream.generate(() -> new LossSampler(loop, history, () -> retransmissionCount))
          .limit(6)
          .toList();

  @Test
  void heavyLossOutlastsPromptRepliesAndThenEnds() {
    sendCalls(100, 210, true);
    sendCalls(100, 210, true);
    assertThat(classifyLoss()).isEqualTo(PacketLoss.HEAVY);

    for (int round = 0; round < 10; round++) {
      sendCalls(100, 1, false);
    }
    assertThat(classifyLoss()).isEqualTo(PacketLoss.HEAVY);

    loop.advanceTime(2_500);
    assertThat(classifyLoss()).isEqualTo(PacketLoss.NONE);
  }

  @Test
  void unansweredCallsCountBeforeTheirReplies() {
    sendCalls(100, 210, true);

    connections.forEach(connection -> connection.recordRequest(100, true));
    retransmissionCount++;
    loop.advanceTime(300);

    assertThat(classifyLoss()).isEqualTo(PacketLoss.HEAVY);
  }

  @Test
  void oneCutIsNoHeavyLoss() {
    sendCalls(100, 1_500, true);
    sendCalls(100, 1, false);

    assertThat(classifyLoss()).isEqualTo(PacketLoss.OCCASIONAL);
  }

  @Test
  void slowPeerAndLargeRequestsShowNoLoss() {
    for (int round = 0; round < 5; round++) {
      sendCalls(100, 700, false);
      sendCalls(1 << 20, 700, true);
    }

    assertThat(classifyLoss()).isEqualTo(PacketLoss.NONE);
  }

  private void sendCalls(int requestBytes, long roundTripMs, boolean isRetransmitted) {
    connections.forEach(connection -> connection.recordRequest(requestBytes, true));
    retransmissionCount += isRetransmitted ? 1 : 0;
    loop.advanceTime(roundTripMs);
    connections.forEach(LossSampler::recordReply);
    loop.advanceTime(100);
  }

  private PacketLoss classifyLoss() {
    return history.classifyLoss(loop.monotonicMs());
  }
}
