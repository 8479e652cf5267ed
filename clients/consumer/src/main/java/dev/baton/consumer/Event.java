package dev.baton.consumer;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;

/**
 * One event.
 *
 * @param sequence with {@code partition}, identifies the event
 * @param sampleRate how many events it stands for
 * @param data its fields, as a JSON object
 */
public record Event(
    String environment,
    int partition,
    long sequence,
    String dataset,
    Instant time,
    long sampleRate,
    JsonNode data) {}
