package dev.baton.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.block.Block;
import dev.baton.block.Column;
import dev.baton.block.ValueType;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A dataset and a list of filters, compiled for evaluation on columns. Immutable and thread-safe.
 */
public final class RowFilter {
  private record Condition(
      byte[] field,
      boolean isExistence,
      boolean isNegated,
      @Nullable FilterType type,
      ValueMatcher matcher) {
    static Condition ofFilter(Filter filter) {
      FilterOperator positive = filter.op().removeNegation();
      return new Condition(
          filter.column().getBytes(UTF_8),
          positive == FilterOperator.EXISTS,
          positive != filter.op(),
          filter.type(),
          ValueMatcher.ofFilter(filter));
    }

    /**
     * Flags the positions that match the positive form. Returns false if statistics show that there
     * is none.
     */
    boolean markMatches(Block block, RowSelection rows, byte[] matches) {
      rows.notifyRead(); // Finding a nested field parses a whole column.
      boolean mightMatch = false;
      for (Column column : block.findColumns(field)) {
        if (!mightMatch(column)) {
          continue;
        }
        mightMatch = true;
        if (isExistence && column.type() != ValueType.JSON) {
          rows.locateValues(column).markAll(matches);
        } else {
          matcher.markMatches(column, rows, type == null, matches);
        }
      }
      return mightMatch;
    }

    boolean mightMatch(Column column) {
      return (type == null || type == FilterType.ofValueType(column.type()))
          && matcher.mightMatch(column);
    }
  }

  private final DatasetFilter dataset;
  private final List<Condition> conditions;
  private final boolean isDisjunction;

  private RowFilter(DatasetFilter dataset, List<Condition> conditions, boolean isDisjunction) {
    this.dataset = dataset;
    this.conditions = conditions;
    this.isDisjunction = isDisjunction;
  }

  public static RowFilter compile(
      DatasetFilter dataset, List<Filter> filters, FilterCombination combination) {
    return new RowFilter(
        dataset,
        filters.stream().map(Condition::ofFilter).toList(),
        combination == FilterCombination.OR && filters.size() > 1);
  }

  /** Returns the filter in which every condition on a field that {@code isIgnored} holds. */
  public RowFilter ignoreFields(Predicate<String> isIgnored) {
    List<Condition> remaining =
        conditions.stream()
            .filter(condition -> !isIgnored.test(new String(condition.field(), UTF_8)))
            .toList();
    return remaining.size() == conditions.size()
        ? this
        : new RowFilter(dataset, isDisjunction ? List.of() : remaining, false);
  }

  /** Returns false only if the names and statistics of {@code block} exclude a match. */
  public boolean mightMatch(Block block) {
    Predicate<Condition> mightHold =
        condition ->
            condition.isNegated()
                || block.findColumns(condition.field()).stream().anyMatch(condition::mightMatch);
    return isDisjunction
        ? conditions.stream().anyMatch(mightHold)
        : conditions.stream().allMatch(mightHold);
  }

  /** Sets {@code rows} to the matching rows of {@code block}. */
  public void selectRows(Block block, RowSelection rows) {
    rows.selectAll(block);
    retainRows(block, rows);
  }

  /** Removes from {@code rows}, a selection of {@code block}, those that do not match. */
  public void retainRows(Block block, RowSelection rows) {
    dataset.retainRows(block, rows);
    if (isDisjunction) {
      retainDisjunction(block, rows);
    } else {
      retainConjunction(block, rows);
    }
  }

  private void retainConjunction(Block block, RowSelection rows) {
    for (int i = 0; i < conditions.size() && rows.size() > 0; i++) {
      Condition condition = conditions.get(i);
      byte[] matches = rows.clearMatches();
      if (condition.markMatches(block, rows, matches)) {
        rows.retainMatches(matches, condition.isNegated());
      } else if (!condition.isNegated()) {
        rows.selectNone();
      }
    }
  }

  private void retainDisjunction(Block block, RowSelection rows) {
    byte[] union = new byte[rows.size()];
    for (int i = 0; i < conditions.size() && rows.size() > 0; i++) {
      Condition condition = conditions.get(i);
      byte[] matches = rows.clearMatches();
      condition.markMatches(block, rows, matches);
      int inversion = condition.isNegated() ? 1 : 0;
      for (int position = 0; position < union.length; position++) {
        union[position] |= (byte) (matches[position] ^ inversion);
      }
    }
    rows.retainMatches(union, false);
  }
}
