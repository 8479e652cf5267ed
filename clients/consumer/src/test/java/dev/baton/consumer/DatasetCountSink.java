package dev.baton.consumer;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * An example: counts the events of each dataset in a database, in one transaction with the
 * checkpoint.
 */
final class DatasetCountSink implements TransactionalSink<SQLException> {
  static final String SCHEMA =
      """
      CREATE TABLE dataset_counts (dataset VARCHAR PRIMARY KEY, event_count BIGINT NOT NULL);
      CREATE TABLE progress (version BIGINT NOT NULL, checkpoint VARBINARY);
      INSERT INTO progress VALUES (0, NULL);
      """;

  private final Connection connection;
  private final Map<String, Long> uncommittedCounts = new HashMap<>();
  private long version;

  DatasetCountSink(Connection connection) throws SQLException {
    this.connection = connection;
    connection.setAutoCommit(false);
  }

  @Override
  public Optional<byte[]> recoverCheckpoint() throws SQLException {
    uncommittedCounts.clear();
    connection.rollback();
    try (Statement statement = connection.createStatement();
        ResultSet row = statement.executeQuery("SELECT version, checkpoint FROM progress")) {
      row.next();
      version = row.getLong(1);
      return Optional.ofNullable(row.getBytes(2));
    }
  }

  @Override
  public void processBatch(EventBatch batch) {
    batch
        .streamEvents()
        .forEach(event ->
            uncommittedCounts.merge(event.environment() + "/" + event.dataset(), 1L, Long::sum));
  }

  @Override
  public void commitTransaction(byte[] checkpoint) throws SQLException {
    // Of two instances that run by mistake, the version lets only one continue.
    if (executeUpdate(
            "UPDATE progress SET version = version + 1, checkpoint = ? WHERE version = ?",
            checkpoint,
            version)
        == 0) {
      throw new SQLException("another instance has committed since version " + version);
    }
    for (Map.Entry<String, Long> count : uncommittedCounts.entrySet()) {
      if (executeUpdate(
              "UPDATE dataset_counts SET event_count = event_count + ? WHERE dataset = ?",
              count.getValue(),
              count.getKey())
          == 0) {
        executeUpdate("INSERT INTO dataset_counts VALUES (?, ?)", count.getKey(), count.getValue());
      }
    }
    connection.commit();
    uncommittedCounts.clear();
    version++;
  }

  private int executeUpdate(String sql, Object first, Object second) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setObject(1, first);
      statement.setObject(2, second);
      return statement.executeUpdate();
    }
  }
}
