package dev.baton.metadata;

import java.util.List;

/** The changes of one attempt to commit, and the caller's result if they are applied. */
public record CommitPlan<T>(List<Change> changes, T result) {}
