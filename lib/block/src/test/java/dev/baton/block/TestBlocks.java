package dev.baton.block;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import dev.baton.common.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** Shorthands for building and reading blocks. */
final class TestBlocks {
  /** A value that is put as JSON text. */
  record RawJson(String text) {}

  private TestBlocks() {}

  static BlockBuilder createBuilder() {
    BlockBuilder builder = new BlockBuilder();
    setDataset(builder, "api");
    return builder;
  }

  static void setDataset(BlockBuilder builder, String dataset) {
    byte[] text = dataset.getBytes(UTF_8);
    builder.setDataset(text, 0, text.length);
  }

  static void putValue(BlockBuilder builder, String name, Object value) {
    byte[] paddedName = ("<" + name + ">").getBytes(UTF_8);
    int field = builder.resolveField(paddedName, 1, paddedName.length - 2);
    byte[] text =
        ("<" + (value instanceof RawJson json ? json.text() : value) + ">").getBytes(UTF_8);
    switch (value) {
      case String _ -> builder.putString(field, text, 1, text.length - 2);
      case RawJson _ -> builder.putJson(field, text, 1, text.length - 2);
      case byte[] id -> builder.putHex(field, id, 0, id.length);
      case Double number -> builder.putDouble(field, number);
      case Boolean flag -> builder.putBoolean(field, flag);
      default -> builder.putLong(field, ((Number) value).longValue());
    }
  }

  /** Builds a block with one row for each of {@code values}. */
  static byte[] buildColumn(String name, List<?> values) {
    BlockBuilder builder = createBuilder();
    for (Object value : values) {
      builder.beginRow();
      putValue(builder, name, value);
      builder.endRow();
    }
    return builder.build();
  }

  static Column getColumn(byte[] block, String name) {
    return Block.open(block).findColumns(name.getBytes(UTF_8)).getFirst();
  }

  /** Also checks that the block has the same rows in memory and behind a {@link ByteSource}. */
  static List<String> exportRows(byte[] encoded) {
    List<String> rows = exportRows(Block.open(encoded));
    ByteSource file =
        (offset, target, length) -> System.arraycopy(encoded, offset, target, 0, length);
    assertThat(exportRows(Block.open(file, encoded.length))).isEqualTo(rows);
    return rows;
  }

  private static List<String> exportRows(Block block) {
    EventJsonWriter writer = new EventJsonWriter(block);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonGenerator json = Json.MAPPER.createGenerator(output)) {
      for (int row = 0; row < block.rowCount(); row++) {
        json.writeStartObject();
        writer.writeEventFields(json, row, 3, 1, 7, 120);
        json.writeEndObject();
        json.writeRaw('\n');
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toString(UTF_8).lines().map(String::strip).toList();
  }

  static List<JsonNode> exportTrees(byte[] encoded) {
    return exportRows(encoded).stream()
        .map(row -> Json.parse(row.getBytes(UTF_8), JsonNode.class))
        .toList();
  }
}
