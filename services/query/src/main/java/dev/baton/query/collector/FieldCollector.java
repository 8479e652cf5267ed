package dev.baton.query.collector;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.baton.block.Block;
import dev.baton.block.Column;
import dev.baton.block.ValueType;
import dev.baton.query.spec.Coverage;
import dev.baton.replica.StoredBlock;
import dev.baton.scan.MemoryMeter;
import dev.baton.scan.NestedFields;
import dev.baton.scan.RowSelection;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The fields of a dataset and their types. */
final class FieldCollector implements Collector {
  private record Field(String keyName, Set<String> types) {}

  private static final int ENTRY_BYTES = 256;

  private final ScopeFilter scope;
  private final Map<String, Set<String>> typesByField = new TreeMap<>();

  private final MemoryMeter memory;

  FieldCollector(ScopeFilter scope, MemoryMeter memory) {
    this.memory = memory;
    this.scope = scope;
  }

  @Override
  public boolean addBlock(int partition, StoredBlock stored, RowSelection rows) {
    Block block = stored.openBlock();
    scope.selectRows(block, rows);
    for (Column column : block.listColumns()) {
      String name = column.name();
      String type = formatType(column.type());
      if (!typesByField.getOrDefault(name, Set.of()).contains(type)
          && rows.locateValues(column).size() > 0) {
        addType(name, type);
      }
    }
    NestedFields.forEachField(block, rows, (name, type) -> addType(name, formatType(type)));
    return true;
  }

  @Override
  public void writePartial(OutputStream output) throws IOException {
    JsonPartials.writeElements(output, iterateFields());
  }

  @Override
  public void mergePartial(ByteBuffer partial) {
    JsonPartials.readElements(
        partial,
        Field.class,
        field -> field.types().forEach(type -> addType(field.keyName(), type.intern())));
  }

  @Override
  public PassResult finishPass(List<Coverage> coverage) {
    return new PassResult.Answer(coverage, this::writeAnswer);
  }

  private void writeAnswer(JsonGenerator json) throws IOException {
    json.writeObjectField("columns", iterateFields());
  }

  private void addType(String name, String type) {
    if (!typesByField.containsKey(name)) {
      memory.addBytes(ENTRY_BYTES + (long) Character.BYTES * name.length());
    }
    typesByField.computeIfAbsent(name, _ -> new TreeSet<>()).add(type);
  }

  private Iterator<Field> iterateFields() {
    return typesByField.entrySet().stream()
        .map(entry -> new Field(entry.getKey(), entry.getValue()))
        .iterator();
  }

  private static String formatType(ValueType type) {
    return switch (type) {
      case STRING -> "string";
      case LONG -> "integer";
      case DOUBLE -> "float";
      case BOOLEAN -> "boolean";
      case JSON -> "json";
    };
  }
}
