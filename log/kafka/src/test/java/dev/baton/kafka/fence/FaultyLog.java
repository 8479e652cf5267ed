package dev.baton.kafka.fence;

import dev.baton.common.UnavailableException;
import dev.baton.log.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A shared log in virtual time. Each copy of an append arrives after a delay of its own. */
final class FaultyLog implements SharedLog {
  private final Simulation simulation;
  private final List<ChainRecord> records = new ArrayList<>();
  private double faultProbability;

  FaultyLog(Simulation simulation) {
    this.simulation = simulation;
    faultProbability = simulation.drawElement(List.of(0.0, 0.02, 0.2));
  }

  void stopFaults() {
    faultProbability = 0;
  }

  long getEnd() {
    return records.size();
  }

  @Override
  public CompletableFuture<Long> append(ChainHeader header, byte[] payload) {
    CompletableFuture<Long> reply = new CompletableFuture<>();
    // Claims suffer more faults, because a fault of a data record ends its segment.
    double probability =
        header.kind() == ChainHeader.Kind.CLAIM && faultProbability > 0 ? 0.3 : faultProbability;
    int copyCount = simulation.drawBoolean(probability) ? simulation.random().nextInt(4) : 1;
    for (int copy = 0; copy < copyCount; copy++) {
      simulation.schedule(
          drawDelayMs(probability),
          () -> {
            long offset = records.size();
            records.add(new ChainRecord(offset, ChainHeader.decode(header.encode()), payload));
            if (!simulation.drawBoolean(probability)) {
              simulation.schedule(drawDelayMs(0.5), () -> reply.complete(offset));
            }
          });
    }
    simulation.schedule(
        probability > 0 ? 150 : 1_000,
        () -> reply.completeExceptionally(new UnavailableException("timed out")));
    return reply;
  }

  @Override
  public CompletableFuture<Page> read(long fromOffset, long endOffset) {
    simulation.checkInvariant(
        "ReadsOnlyDurableOffsets",
        fromOffset < endOffset && endOffset <= records.size(),
        () -> fromOffset + " to " + endOffset);
    CompletableFuture<Page> reply = new CompletableFuture<>();
    int pageEnd = (int) simulation.random().nextLong(fromOffset, endOffset) + 1;
    if (simulation.drawBoolean(faultProbability)) {
      reply.completeExceptionally(new UnavailableException("timed out"));
    }
    simulation.schedule(
        drawDelayMs(faultProbability),
        () ->
            reply.complete(
                new Page(List.copyOf(records.subList((int) fromOffset, pageEnd)), pageEnd)));
    return reply;
  }

  private long drawDelayMs(double stallProbability) {
    return simulation.drawBoolean(stallProbability)
        ? simulation.random().nextInt(1 << simulation.random().nextInt(9))
        : 2;
  }
}
