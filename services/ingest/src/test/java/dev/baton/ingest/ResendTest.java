package dev.baton.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.baton.log.Batch;
import dev.baton.log.BatchId;
import dev.baton.metadata.MetadataStore;
import dev.baton.metadata.registry.ClusterSettings;
import dev.baton.metadata.registry.Deletion;
import dev.baton.metadata.registry.Environment;
import dev.baton.metadata.registry.Tables;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which requests count as one batch, also across deletions and abandonments. */
class ResendTest extends IngestNodeFixture {
  @ParameterizedTest
  @CsvSource({"Idempotency-Key,import-1,a", "X-Unused,1,trace.span_id"})
  void requestIsStoredOnceMoreAfterEachDeletionOfItsDataset(
      String header, String value, String field) {
    String body = "[{'data':{'%s':'00000000000000a1','duration_ms':1}}]".formatted(field);
    for (int round = 0; round < 3; round++) {
      for (String dataset : List.of("Shop", "other", "Shop")) {
        assertThat(postJson("/1/batch/" + dataset, body, header, value).statusCode())
            .isEqualTo(200);
      }
      deleteDataset("shop");
    }

    assertThat(listStoredDatasets()).containsExactly("Shop", "other", "Shop", "Shop");
  }

  @Test
  void requestWithSeveralDatasetsStoresOnlyTheDeletedOnesAgain() {
    List<String> added = new ArrayList<>();
    for (String deleted : List.of("a", "a", "ba", "d", "cba")) {
      deleted.chars().mapToObj(Character::toString).forEach(this::deleteDataset);
      added.add(sendDatasetsTwice());
    }

    assertThat(added).containsExactly("abc", "a", "ab", "", "abc");
  }

  @Test
  void requestThatIsStoredAfterTheEndOfADeletionIsNotStoredAgain() {
    sendDatasetsTwice();
    deleteDataset("a", 0);
    assertThat(sendDatasetsTwice()).isEmpty();

    deleteDataset("a");
    long endSequence = log.appends.size();
    assertThat(sendDatasetsTwice()).isEqualTo("a");
    deleteDataset("a", endSequence);
    assertThat(sendDatasetsTwice()).isEmpty();
  }

  @Test
  void requestIsCompletedAfterADeletionAndAnAbandonment() {
    sendDatasetsTwice();
    int wholeCount = log.appends.size();
    deleteDataset("a");
    assertThat(sendDatasetsTwice()).isEqualTo("a");

    int partCount = log.appends.size();
    IntStream.range(0, wholeCount).forEach(log.lostIndexes::add);
    assertThat(sendDatasetsTwice()).isEqualTo("bc");

    IntStream.range(wholeCount, partCount).forEach(log.lostIndexes::add);
    deleteDataset("b");
    assertThat(sendDatasetsTwice()).isEqualTo("ab");
  }

  @Test
  void lostRequestIsNewToConsumersOnlyInItsDeletedDataset() {
    sendDatasetsTwice();
    IntStream.range(0, log.appends.size()).forEach(log.gapIndexes::add);
    deleteDataset("a");

    assertThat(sendDatasetsTwice()).isEqualTo("abc");
    assertThat(log.appends.stream().map(ScriptedLog.Append::batch).filter(Batch::isReplacement))
        .flatMap(TestBatches::readEvents)
        .map(event -> event.required("dataset").asText())
        .containsExactlyInAnyOrder("b", "c");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          false | /1/batch/a | [{'data':{'a':1}}]
          false | /1/batch/a | [{'time':'2027-01-01T00:00:00.123000Z','data':{}}]
          true | /1/batch/a | [{'time':'2027-01-01T00:00:00.123001Z','data':{}}]
          true | /1/batch/a | [{'time':1772368245.1234,'data':{}}]
          true | /1/events/a | {'trace.span_id':'abc','duration_ms':1}
          true | /v1/traces | {'resourceSpans':[{'scopeSpans':[{'spans':[{'spanId':'0000000000000001'}]}]}]}
          false | /v1/traces | {'resourceSpans':[{'scopeSpans':[{'spans':[{'spanId':'0000000000000000'}]}]}]}
          false | /v1/logs | {'resourceLogs':[{'scopeLogs':[{'logRecords':[{'timeUnixNano':'5000000'}]}]}]}
          true | /v1/logs | {'resourceLogs':[{'scopeLogs':[{'logRecords':[{'timeUnixNano':'5000001'}]}]}]}
          true | /v1/metrics | {'resourceMetrics':[{'scopeMetrics':[{'metrics':[{'gauge':{'dataPoints':[{'timeUnixNano':5000000001}]}}]}]}]}
          """)
  void equalBodiesAreOneBatchOnlyIfTheyIdentifyThemselves(
      boolean isOneBatch, String path, String body) {
    postJson(path, body);
    sendRequest(
            path,
            TestEncodings.compressGzip(TestBatches.toJsonBytes(body)),
            "Content-Encoding",
            "GZIP")
        .join();
    assertThat(log.appends).hasSize(2);
    assertThat(countDistinctBatches()).isEqualTo(isOneBatch ? 1 : 2);
  }

  @Test
  void idempotencyKeyIsScopedToBodyDatasetEnvironmentAndEventHeaders() {
    for (int attempt = 0; attempt < 2; attempt++) {
      postJson("/1/events/a", "{}", "Idempotency-Key", "k");
      postJson("/1/events/a", "{}", "Idempotency-Key", "other");
      postJson("/1/events/a", "{'b':1}", "Idempotency-Key", "k");
      postJson("/1/events/b", "{}", "Idempotency-Key", "k");
      postJson("/1/events/a", "{}", "Idempotency-Key", "k", "Authorization", "Bearer key2");
      postJson("/1/events/a", "{}", "Idempotency-Key", "k", "X-Honeycomb-Event-Time", "5");
    }
    assertThat(log.appends).hasSize(12);
    assertThat(countDistinctBatches()).isEqualTo(6);
  }

  @Test
  void letterCaseOfTheDatasetDoesNotChangeTheBatch() {
    for (String dataset : List.of("api", "Api")) {
      postJson("/1/events/" + dataset, "{}", "Idempotency-Key", "k");
      postJson("/1/batch/" + dataset, EVENT, "Idempotency-Key", "k");
    }
    assertThat(log.appends).hasSize(4);
    assertThat(countDistinctBatches()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"unknown_service:java, 2", "shop, 1"})
  void datasetHeaderDistinguishesBatchesIfItTakesEffect(String serviceName, int expectedIdCount) {
    String body =
        "{'resourceLogs':[{'resource':{'attributes':[{'key':'service.name','value':{'stringValue':'%s'}}]},'scopeLogs':[{'logRecords':[{'timeUnixNano':'5000001'}]}]}]}"
            .formatted(serviceName);
    MetadataStore metadata = node.cluster().metadata();
    metadata
        .updateEntry(
            Tables.SETTINGS, Tables.SINGLETON_KEY, _ -> new ClusterSettings("test", 16, 1, "blue"))
        .join();
    metadata.refreshCaches().join();
    for (String dataset : List.of("edge", "audit", "edge")) {
      assertThat(postJson("/v1/logs", body, "X-Honeycomb-Dataset", dataset).statusCode())
          .isEqualTo(200);
    }
    assertThat(log.appends.stream().map(append -> append.batch().id()).distinct())
        .hasSize(expectedIdCount);
  }

  private long countDistinctBatches() {
    return log.appends.stream()
        .map(append -> List.of(append.partition(), append.batch().id()))
        .distinct()
        .count();
  }

  /** Sends one request with the datasets a, b and c, and returns those that it added, sorted. */
  private String sendDatasetsTwice() {
    String body =
        Stream.of("a", "b", "c")
            .map(name ->
                "{'resource':{'attributes':[%s]},'scopeLogs':[{'logRecords':[{}]}]}"
                    .formatted(OtlpRequests.formatAttribute("service.name", name)))
            .collect(Collectors.joining(",", "{'resourceLogs':[", "]}"));
    int earlierCount = listStoredDatasets().size();
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(postJson("/v1/logs", body, "Idempotency-Key", "1").statusCode()).isEqualTo(200);
    }
    return listStoredDatasets().stream().skip(earlierCount).sorted().collect(Collectors.joining());
  }

  private void deleteDataset(String dataset) {
    deleteDataset(dataset, log.appends.size());
  }

  private void deleteDataset(String dataset, long endSequence) {
    Map<Integer, Long> ends = Map.of(3, endSequence, 5, endSequence, 8, endSequence);
    node.cluster()
        .metadata()
        .updateEntry(
            Tables.ENVIRONMENTS,
            "1",
            stored -> {
              Environment environment = stored.orElseThrow();
              return environment.withDeletion(
                  new Deletion(1, "environment1", dataset, ends, System.currentTimeMillis(), null)
                      .orderAfter(Objects.requireNonNullElse(environment.deletionVersion(), 0L)));
            })
        .join();
  }

  /** Returns the dataset of each event that the log would store after deduplication. */
  private List<String> listStoredDatasets() {
    Set<BatchId> ids = new HashSet<>();
    return IntStream.range(0, log.appends.size())
        .filter(index -> !log.lostIndexes.contains(index))
        .mapToObj(index -> log.appends.get(index).batch())
        .filter(batch -> ids.add(batch.id()))
        .flatMap(batch -> TestBatches.readEvents(batch).stream())
        .map(event -> event.get("dataset").asText())
        .toList();
  }
}
