package dev.baton.block;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/**
 * Gives each row at most one value of a field, across the field's columns. A scope's value is
 * appended lazily, as one run, when a row overrides it or when it changes.
 */
final class FieldState {
  @Nullable ColumnBuilder scopeColumn;
  long scopeValue;

  /** The field's latest entry in the undo log of {@link ScopeStack}, or -1. */
  int undoIndex = -1;

  /**
   * Rows below this one have their final value or none, except that the current row may put again.
   */
  private int nextRow;

  private @Nullable ColumnBuilder lastColumn;

  /** The head of the list of the field's columns, one for each type. */
  private @Nullable ColumnBuilder firstColumn;

  @Nullable ColumnBuilder findColumn(ValueType type) {
    ColumnBuilder column = firstColumn;
    return column == null || column.type == type ? column : column.findSibling(type);
  }

  void addColumn(ColumnBuilder column) {
    column.sibling = firstColumn;
    firstColumn = column;
  }

  void clear() {
    firstColumn = null;
    scopeColumn = null;
    lastColumn = null;
    nextRow = 0;
    undoIndex = -1;
  }

  /** Sets the value of {@code row}, and returns whether the row had no value of this field. */
  boolean putRowValue(int row, ColumnBuilder column, long value) {
    boolean isNew = false;
    if (nextRow > row) {
      requireNonNull(lastColumn).removeLastValue();
    } else if (scopeColumn != null) {
      appendScopeRun(row);
    } else {
      isNew = true;
    }
    column.appendValue(row, value);
    nextRow = row + 1;
    // The test avoids the garbage collector's write barrier.
    if (lastColumn != column) {
      lastColumn = column;
    }
    return isNew;
  }

  /** Sets the default from {@code firstRow} on; a null {@code column} means no value. */
  void setScopeValue(int firstRow, @Nullable ColumnBuilder column, long value) {
    appendScopeRun(firstRow);
    nextRow = firstRow;
    scopeColumn = column;
    scopeValue = value;
  }

  private void appendScopeRun(int endRow) {
    if (scopeColumn != null && nextRow < endRow) {
      scopeColumn.appendRun(nextRow, endRow - nextRow, scopeValue);
    }
  }
}
