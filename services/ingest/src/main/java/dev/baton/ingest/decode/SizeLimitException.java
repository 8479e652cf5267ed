package dev.baton.ingest.decode;

/** A request, or a part of it, is larger than a limit that the message states. */
public final class SizeLimitException extends RuntimeException {
  public SizeLimitException(String message) {
    super(message, null, false, false);
  }

  /** For a request that would be accepted as several smaller ones. */
  public static SizeLimitException ofBatch(String subject, long maxBytes) {
    return new SizeLimitException(
        subject + " exceeds " + maxBytes + " bytes; send smaller batches");
  }
}
