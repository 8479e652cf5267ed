package dev.baton.log.segment;

import java.util.HexFormat;

/**
 * Names a segment on its log cluster. A negative partition marks a trial segment in no route.
 *
 * @param nonce random, so that two nodes that compete for one epoch create different segments
 */
public record SegmentId(int partition, int epoch, long nonce) {
  @Override
  public String toString() {
    return partition + "-" + epoch + "-" + HexFormat.of().toHexDigits(nonce);
  }
}
