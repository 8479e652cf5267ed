package dev.baton.metadata.registry;

import java.util.Locale;

/** What a node does. */
public enum Role {
  CONTROLLER,
  LOG,
  INGEST,
  QUERY,
  JOB;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
