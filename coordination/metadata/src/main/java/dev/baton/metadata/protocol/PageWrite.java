package dev.baton.metadata.protocol;

import org.jspecify.annotations.Nullable;

/**
 * One step of an atomic write, which requires that {@code path} still has {@code expectedVersion}.
 *
 * @param data the new content; empty deletes the page, and null only checks its version
 */
public record PageWrite(String path, PageVersion expectedVersion, byte @Nullable [] data) {}
