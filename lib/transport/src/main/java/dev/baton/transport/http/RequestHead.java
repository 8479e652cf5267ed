package dev.baton.transport.http;

import org.jspecify.annotations.Nullable;

/** What precedes a request's body. Parameters are percent-decoded. */
public interface RequestHead {
  /** Returns the first value of the header {@code name}, in any letter case. */
  @Nullable String header(String name);

  /** Returns the path segment that matched the placeholder {@code name} of the route. */
  String pathParameter(String name);

  @Nullable String queryParameter(String name);

  /** Returns the memory that this head occupies. */
  default int getHeapBytes() {
    return 0;
  }
}
