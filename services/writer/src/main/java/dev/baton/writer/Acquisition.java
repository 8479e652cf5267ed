package dev.baton.writer;

/** The ways in which a node becomes a partition's writer. */
enum Acquisition {
  CREATE,
  TAKE_OVER,
  /** A planned handoff from the live writer. */
  RECEIVE,
  /** A move out of a failed log cluster. */
  EVACUATE
}
