package dev.baton.query.collector;

import static java.util.Objects.requireNonNull;

import dev.baton.block.Block;
import dev.baton.query.grouping.GroupCounter;
import dev.baton.query.grouping.GroupHasher;
import dev.baton.query.grouping.GroupTable;
import dev.baton.query.grouping.RankBound;
import dev.baton.query.grouping.ResultWriter;
import dev.baton.query.protocol.ShardOperation;
import dev.baton.query.spec.Coverage;
import dev.baton.replica.StoredBlock;
import dev.baton.scan.MemoryMeter;
import dev.baton.scan.RowSelection;
import dev.baton.scan.ValueHashes;
import dev.baton.scan.aggregate.StateEncoding;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The second of two passes over many groups: aggregates the candidate groups, over exactly the
 * prefixes that the first pass counted.
 */
final class CandidateCollector implements Collector {
  private static final int PREFIX_BITS = 16;

  private final ScopeFilter scope;
  private final ShardOperation.CandidateAggregation candidates;
  private final Map<Integer, Long> endSequences;
  private final GroupHasher hasher;
  private final GroupTable table;

  /**
   * Whether some candidate's hash starts with these bits, which rejects most rows without a search.
   */
  private final boolean[] hashPrefixes = new boolean[1 << PREFIX_BITS];

  /** The rows without any of the fields are often the largest group. */
  private final boolean isMissingGroupCandidate;

  CandidateCollector(
      ScopeFilter scope, ShardOperation.CandidateAggregation candidates, MemoryMeter memory) {
    memory.addBytes(hashPrefixes.length);
    this.scope = scope;
    this.candidates = candidates;
    this.endSequences =
        candidates.coverage().stream()
            .collect(Collectors.toMap(Coverage::partition, Coverage::sequence));
    this.hasher = new GroupHasher(candidates.aggregation().grouping().breakdowns());
    this.table = scope.createTable(candidates.aggregation().grouping(), false, memory);
    for (long hash : candidates.groupHashes()) {
      hashPrefixes[getPrefix(hash)] = true;
    }
    this.isMissingGroupCandidate = isListed(ValueHashes.MISSING);
  }

  @Override
  public boolean addBlock(int partition, StoredBlock stored, RowSelection rows) {
    long endSequence = requireNonNull(endSequences.get(partition));
    int endRow =
        stored.endSequence() <= endSequence
            ? Integer.MAX_VALUE
            : stored.readAddresses().findFirstRow(endSequence);
    Block block = stored.openBlock();
    scope.selectRows(block, rows);
    long[] hashes = hasher.hashRows(block, rows);
    byte[] matches = rows.clearMatches();
    for (int position = 0; position < hashes.length; position++) {
      if (isCandidate(hashes[position]) && rows.getRow(position) < endRow) {
        matches[position] = 1;
      }
    }
    rows.retainMatches(matches, false);
    table.addRows(block, rows);
    return true;
  }

  @Override
  public void writePartial(OutputStream output) throws IOException {
    StateEncoding.writeState(output, table::writeState);
  }

  @Override
  public void mergePartial(ByteBuffer partial) {
    StateEncoding.decodeState(partial, table::mergeState);
  }

  @Override
  public PassResult finishPass(List<Coverage> coverage) {
    ShardOperation.Aggregation query = candidates.aggregation();
    // Retention or a repair between the passes invalidates the first pass's counts.
    if (!Coverage.haveSameHistories(coverage, candidates.coverage())
        || !new RankBound(query.grouping(), query.ranking())
            .isAnswerProven(table, query.ranking(), candidates.excludedWeight())) {
      return new PassResult.NextPass(
          new ShardOperation.Aggregation(query.scope(), query.grouping(), query.ranking(), true));
    }
    return PassResult.Answer.ofResults(
        candidates.coverage(), new ResultWriter(table, query.ranking()));
  }

  private boolean isCandidate(long hash) {
    return hash == ValueHashes.MISSING ? isMissingGroupCandidate : isListed(hash);
  }

  private boolean isListed(long hash) {
    return hashPrefixes[getPrefix(hash)]
        && Arrays.binarySearch(candidates.groupHashes(), GroupCounter.truncateHash(hash)) >= 0;
  }

  private static int getPrefix(long hash) {
    return (int) (hash >>> (Long.SIZE - PREFIX_BITS));
  }
}
