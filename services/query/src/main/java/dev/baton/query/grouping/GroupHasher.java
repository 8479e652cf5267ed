package dev.baton.query.grouping;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.block.Block;
import dev.baton.block.Column;
import dev.baton.scan.ColumnValues;
import dev.baton.scan.RowSelection;
import dev.baton.scan.ValueHashes;
import java.util.List;

/** Computes a 64-bit hash of each row's breakdown values, the same on every node. Immutable. */
public final class GroupHasher {
  private final List<byte[]> fields;

  public GroupHasher(List<String> breakdowns) {
    fields = breakdowns.stream().map(field -> field.getBytes(UTF_8)).toList();
  }

  /** Returns the hash at each position of {@code rows}. */
  public long[] hashRows(Block block, RowSelection rows) {
    long[] groupHashes = new long[rows.size()];
    for (int field = 0; field < fields.size(); field++) {
      for (Column column : block.findColumns(fields.get(field))) {
        ColumnValues values = rows.readValues(column);
        long[] hashes = ValueHashes.hashValues(column, values);
        int[] positions = values.positions();
        for (int i = 0; i < hashes.length; i++) {
          groupHashes[positions[i]] +=
              field == 0 || hashes[i] == ValueHashes.MISSING
                  ? hashes[i]
                  : ValueHashes.combineHashes(hashes[i], field);
        }
      }
    }
    return groupHashes;
  }
}
