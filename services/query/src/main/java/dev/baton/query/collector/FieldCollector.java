package dev.baton.query.collector;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.baton.block.Block;
import dev.baton.block.Column;
import dev.baton.block.ValueType;
import dev.baton.common.Json;
import dev.baton.query.spec.Coverage;
import dev.baton.replica.StoredBlock;
import dev.baton.scan.NestedFields;
import dev.baton.scan.RowSelection;
import java.io.IOException;
import java.util.HashMap;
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
  private final Map<String, Set<String>> typesByField = new HashMap<>();

  FieldCollector(ScopeFilter scope) {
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
  public byte[] encodePartial() {
    return Json.toBytes(listFields());
  }

  @Override
  public void mergePartial(byte[] partial) {
    for (Field field : Json.parse(partial, Field[].class)) {
      field.types().forEach(type -> addType(field.keyName(), type));
    }
  }

  @Override
  public PassResult finishPass(List<Coverage> coverage) {
    return new PassResult.Answer(coverage, this::writeAnswer);
  }

  private void writeAnswer(JsonGenerator json) throws IOException {
    json.writeObjectField("columns", listFields());
  }

  @Override
  public long estimateBytes() {
    return (long) ENTRY_BYTES * typesByField.size();
  }

  private void addType(String name, String type) {
    typesByField.computeIfAbsent(name, _ -> new TreeSet<>()).add(type);
  }

  private List<Field> listFields() {
    return new TreeMap<>(typesByField)
        .entrySet().stream().map(entry -> new Field(entry.getKey(), entry.getValue())).toList();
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
