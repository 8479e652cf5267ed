package dev.baton.transport.rpc;

/** Classifies the link to one endpoint by its latest sampled calls. Thread-safe. */
public final class LossHistory {
  /** A call is lost if it is unanswered after this time, and TCP has retransmitted meanwhile. */
  public static final long SAMPLE_TIMEOUT_MS = 260;

  /** An earlier reply did not wait for TCP's retransmission timeout of at least 200 ms. */
  public static final long MIN_RETRANSMISSION_DELAY_MS = 150;

  private static final int SAMPLE_COUNT = 16;
  private static final int MIN_HEAVY_LOSS_COUNT = 5;

  /**
   * Heavy loss lasts while this many samples are lost, so that a few good replies do not end it.
   */
  private static final int MIN_CONTINUING_LOSS_COUNT = 3;

  private static final long VALIDITY_MS = 2_500;

  /** One bit for each sample. */
  private int lossMask;

  /** The time of the first reply after the first of the present series of losses. */
  private long firstReplyMs = Long.MAX_VALUE;

  private long lossExpiryMs = Long.MIN_VALUE;
  private long heavyExpiryMs = Long.MIN_VALUE;

  /** Records that a sampled call was answered, however late. */
  public synchronized void recordReply(long nowMs) {
    firstReplyMs = Math.min(firstReplyMs, nowMs);
    if (nowMs < heavyExpiryMs && Integer.bitCount(lossMask) >= MIN_CONTINUING_LOSS_COUNT) {
      heavyExpiryMs = nowMs + VALIDITY_MS;
    }
  }

  public synchronized void recordSample(long sentMs, long nowMs, boolean isLost) {
    lossMask = (2 * lossMask + (isLost ? 1 : 0)) % (1 << SAMPLE_COUNT);
    if (!isLost) {
      return;
    }
    if (lossMask == 1 || nowMs >= Math.max(lossExpiryMs, heavyExpiryMs)) {
      firstReplyMs = Long.MAX_VALUE;
    }
    lossExpiryMs = nowMs + VALIDITY_MS;
    // A cut also loses many calls, but none after a reply has ended it.
    if (Integer.bitCount(lossMask) >= MIN_HEAVY_LOSS_COUNT && sentMs >= firstReplyMs) {
      heavyExpiryMs = lossExpiryMs;
    }
  }

  public synchronized PacketLoss classifyLoss(long nowMs) {
    if (nowMs < heavyExpiryMs) {
      return PacketLoss.HEAVY;
    }
    return nowMs < lossExpiryMs ? PacketLoss.OCCASIONAL : PacketLoss.NONE;
  }
}
