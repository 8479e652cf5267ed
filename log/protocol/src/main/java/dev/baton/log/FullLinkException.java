package dev.baton.log;

import dev.baton.common.UnavailableException;

/** A batch was never sent, because the load exceeds what the path to the log carries. */
public final class FullLinkException extends UnavailableException {
  public FullLinkException(String writer, long waitMs) {
    super(
        "the batch has waited %d ms, because the network to %s or to its log servers is full"
            .formatted(waitMs, writer));
  }
}
