package dev.baton.replica;

import dev.baton.log.SequenceRange;
import java.util.List;

/**
 * What a snapshot may lack of one environment's events.
 *
 * @param firstSequence events below it may have been dropped
 * @param gaps lost ranges above {@code firstSequence}, in order
 */
public record History(long firstSequence, List<SequenceRange> gaps) {}
