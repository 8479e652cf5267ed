package dev.baton.block;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The nested scopes of a {@link BlockBuilder}, as an undo log of the values that they replaced. */
final class ScopeStack {
  private static final class Undo {
    @Nullable FieldState field;
    @Nullable ColumnBuilder column;
    long value;
    int previousUndoIndex;
  }

  private static final int MAX_RETAINED_UNDO_COUNT = 4096;

  private final List<Undo> undoLog = new ArrayList<>();
  private int undoCount;
  private int[] scopeStarts = new int[4];
  private int depth;
  private int fieldCount;

  /** Returns the number of distinct fields that have a value in an open scope. */
  int fieldCount() {
    return fieldCount;
  }

  void clear() {
    // Entries in use refer to columns, which must not stay reachable.
    if (undoCount > 0 || undoLog.size() > MAX_RETAINED_UNDO_COUNT) {
      undoLog.clear();
    }
    undoCount = 0;
    depth = 0;
    fieldCount = 0;
  }

  void pushScope() {
    if (++depth == scopeStarts.length) {
      scopeStarts = Arrays.copyOf(scopeStarts, depth * 2);
    }
    scopeStarts[depth] = undoCount;
  }

  void putValue(FieldState field, int firstRow, ColumnBuilder column, long value) {
    if (field.undoIndex < scopeStarts[depth]) {
      if (undoCount == undoLog.size()) {
        undoLog.add(new Undo());
      }
      Undo undo = undoLog.get(undoCount);
      undo.field = field;
      undo.column = field.scopeColumn;
      undo.value = field.scopeValue;
      undo.previousUndoIndex = field.undoIndex;
      field.undoIndex = undoCount++;
      fieldCount += field.scopeColumn == null ? 1 : 0;
    }
    field.setScopeValue(firstRow, column, value);
  }

  void popScope(int endRow) {
    restoreValues(scopeStarts[depth--], endRow);
  }

  void popAllScopes(int endRow) {
    depth = 0;
    restoreValues(0, endRow);
  }

  private void restoreValues(int remainingUndoCount, int endRow) {
    while (undoCount > remainingUndoCount) {
      Undo undo = undoLog.get(--undoCount);
      FieldState field = requireNonNull(undo.field);
      field.setScopeValue(endRow, undo.column, undo.value);
      field.undoIndex = undo.previousUndoIndex;
      fieldCount -= undo.column == null ? 1 : 0;
      undo.field = null;
      undo.column = null;
    }
  }
}
