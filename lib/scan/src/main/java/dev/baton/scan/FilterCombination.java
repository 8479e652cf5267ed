package dev.baton.scan;

/** Whether a row must match every filter of a list, or at least one. An empty list matches all. */
public enum FilterCombination {
  AND,
  OR
}
