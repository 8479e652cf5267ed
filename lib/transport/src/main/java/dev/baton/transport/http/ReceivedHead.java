package dev.baton.transport.http;

/**
 * The head of a request in either HTTP version, before routing.
 *
 * @param headerBytes the memory that the header fields occupy
 */
record ReceivedHead(
    String method, String target, RouteTable.HeaderLookup headers, int headerBytes) {
  private static final int FIELD_OVERHEAD_BYTES = 128;
  private static final int SEGMENT_OVERHEAD_BYTES = 64;

  static int estimateFieldBytes(CharSequence name, CharSequence value) {
    return FIELD_OVERHEAD_BYTES + name.length() + value.length();
  }

  /** Routing keeps the target, its path, and the path's segments. */
  int estimateRoutedBytes(int segmentCount) {
    return headerBytes + 3 * target.length() + segmentCount * SEGMENT_OVERHEAD_BYTES;
  }
}
