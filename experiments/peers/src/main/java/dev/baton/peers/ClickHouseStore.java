package dev.baton.peers;

import com.google.protobuf.CodedOutputStream;
import dev.baton.common.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Embedded ClickHouse in a child process, with typed columns, loaded in Native blocks of 100,000
 * rows.
 */
final class ClickHouseStore implements ColumnStore, SpanRows.RowSink {
  private static final int BLOCK_ROW_COUNT = 100_000;

  /** The Native format encodes strings and fixed-width numbers as protobuf does. */
  private record ColumnBuffer(
      SpanRows.TypedColumn column, ByteArrayOutputStream bytes, CodedOutputStream values) {}

  private final Process server;
  private final Path blockFile;
  private final List<ColumnBuffer> buffers = new ArrayList<>();
  private int columnIndex;
  private int rowCount;

  /** {@code codec} is the columns' compression, such as {@code LZ4}. */
  ClickHouseStore(Path directory, List<SpanRows.TypedColumn> schema, String codec)
      throws IOException {
    blockFile = Files.createDirectories(directory).resolve("block.native");
    server =
        Processes.startProcess(
            List.of("node", System.getProperty("peers.clickhouse"), directory.toString()));
    for (SpanRows.TypedColumn column : schema) {
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      buffers.add(new ColumnBuffer(column, bytes, CodedOutputStream.newInstance(bytes)));
    }
    executeSql("SET max_threads = 1, use_query_condition_cache = 0");
    executeSql(
        schema.stream()
            .map(column ->
                '"'
                    + column.name()
                    + "\" "
                    + formatType(column.type(), "LowCardinality(String)")
                    + " CODEC("
                    + codec
                    + ")")
            .collect(
                Collectors.joining(
                    ", ",
                    "CREATE TABLE spans (",
                    ", INDEX trace \"trace.trace_id\" TYPE bloom_filter(0.001) GRANULARITY 1) ENGINE = MergeTree ORDER BY (\"service.name\", time)")));
  }

  @Override
  public void insertRequest(byte[] body) throws Exception {
    SpanRows.writeRows(body, this);
    if (rowCount >= BLOCK_ROW_COUNT) {
      flushRows();
    }
  }

  @Override
  public void flushRows() throws IOException {
    // After a truncation, ext4 would write the new contents to the disk.
    Files.deleteIfExists(blockFile);
    try (OutputStream file = Files.newOutputStream(blockFile)) {
      CodedOutputStream header = CodedOutputStream.newInstance(file);
      header.writeUInt32NoTag(buffers.size());
      header.writeUInt32NoTag(rowCount);
      for (ColumnBuffer buffer : buffers) {
        header.writeStringNoTag(buffer.column().name());
        header.writeStringNoTag(formatType(buffer.column().type(), "String"));
        header.flush();
        buffer.values().flush();
        buffer.bytes().writeTo(file);
        buffer.bytes().reset();
      }
    }
    if (rowCount > 0) {
      executeSql("INSERT INTO spans SELECT * FROM file('" + blockFile + "', Native)");
    }
    rowCount = 0;
  }

  @Override
  public long measureDiskBytes() throws IOException {
    return executeSql("SELECT sum(bytes_on_disk) FROM system.parts WHERE active");
  }

  @Override
  public long runQuery(BenchmarkQuery query) throws IOException {
    return executeSql(query.formatSql("quantile(0.99)(duration_ms)", "uniq"));
  }

  @Override
  public long readCpuNs() {
    return server.info().totalCpuDuration().orElseThrow().toNanos();
  }

  @Override
  public void addString(String name, String value) throws IOException {
    buffers.get(columnIndex++).values().writeStringNoTag(value);
  }

  @Override
  public void addLong(String name, long value) throws IOException {
    buffers.get(columnIndex++).values().writeFixed64NoTag(value);
  }

  @Override
  public void addDouble(String name, double value) throws IOException {
    buffers.get(columnIndex++).values().writeDoubleNoTag(value);
  }

  @Override
  public void endRow() {
    columnIndex = 0;
    rowCount++;
  }

  @Override
  public String toString() {
    return "ClickHouse";
  }

  private static String formatType(SpanRows.ColumnType type, String lowCardinalityType) {
    return switch (type) {
      case STRING -> "String";
      case LOW_CARDINALITY_STRING -> lowCardinalityType;
      case LONG -> "Int64";
      case DOUBLE -> "Float64";
    };
  }

  /** Returns the sum of the first column. */
  private long executeSql(String sql) throws IOException {
    return Json.MAPPER
        .readTree(Processes.exchangeLine(server, sql))
        .valueStream()
        .mapToLong(row -> row.get(0).asLong())
        .sum();
  }
}
