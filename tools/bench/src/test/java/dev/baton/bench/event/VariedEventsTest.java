package dev.baton.bench.event;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.baton.bench.event.EventGenerator.BatchShape;
import dev.baton.common.Json;
import dev.baton.verify.history.EventIdentity;
import io.opentelemetry.proto.collector.trace.v1.ExportTraceServiceRequest;
import io.opentelemetry.proto.common.v1.KeyValue;
import io.opentelemetry.proto.trace.v1.Span;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class VariedEventsTest {
  private static final Instant NOW = Instant.parse("2027-01-08T10:00:00Z");
  private static final int BATCH_ID = 7;

  private final List<ServiceSchema> varied = createServices(EventStyle.VARIED);
  private final EventGenerator generator = new EventGenerator(2);

  @Test
  void variedEventsHaveTheDefinedSizeLatenessAndText() throws IOException {
    List<JsonNode> events = generateMix(varied);

    assertThat(computeMeanBytes(events)).isBetween(1450.0, 1650.0);
    assertThat(computeShare(events, event -> isOlderThan(event, 60))).isBetween(0.09, 0.11);
    assertThat(events).anyMatch(event -> isOlderThan(event, 3 * 3600));
    assertThat(computeMeanBytes(listValues(events, "body"))).isBetween(250.0, 450.0);
    assertThat(listValues(events, "exception.stacktrace"))
        .hasSameSizeAs(
            listValues(events, Outcome.STATUS_FIELD).stream()
                .filter(code -> code.asInt() >= 500)
                .toList())
        .isNotEmpty()
        .allMatch(trace -> trace.asText().lines().count() > 10);
  }

  @Test
  void halfOfTheNamesAreCustomAndAThirdAreOptional() throws IOException {
    double customShare = 0;
    double optionalShare = 0;
    for (ServiceSchema service : varied) {
      List<JsonNode> spans = generateServerSpans(service);
      List<String> names = spans.stream().flatMap(span -> listNames(span).stream()).toList();
      String prefix = new String(service.fieldPrefix(), UTF_8);
      customShare +=
          computeShare(names, name -> name.startsWith(prefix) || name.startsWith("check."));
      optionalShare +=
          computeShare(
              names.stream().distinct().toList(),
              name -> listValues(spans, name).size() < spans.size());
    }

    assertThat(customShare / varied.size()).isBetween(0.47, 0.55);
    assertThat(optionalShare / varied.size()).isBetween(0.31, 0.36);
  }

  @Test
  void aFifthOfTheServicesSendKeysInRandomOrder() throws IOException {
    double shuffledCount = 0;
    for (ServiceSchema service : varied) {
      Stream<String> firstNames =
          generateServerSpans(service).stream().map(span -> listNames(span).getFirst());
      shuffledCount += firstNames.distinct().count() > 1 ? 1 : 0;
    }

    assertThat(shuffledCount / varied.size()).isBetween(0.14, 0.26);
  }

  @Test
  void spanEventsTakeTheIdsAfterTheirSpan() throws IOException {
    BatchShape shape = new BatchShape(WireFormat.OTLP_HTTP, Signal.SPANS, 2000, false);
    byte[] body = generator.generateBatch(BATCH_ID, varied.subList(0, 40), shape, NOW).body();
    List<Span> spans =
        ExportTraceServiceRequest.parseFrom(body).getResourceSpansList().stream()
            .flatMap(resource -> resource.getScopeSpans(0).getSpansList().stream())
            .toList();
    List<KeyValue> attributes = new ArrayList<>();
    for (Span span : spans) {
      attributes.addAll(span.getAttributesList());
      span.getEventsList().forEach(event -> attributes.addAll(event.getAttributesList()));
    }

    assertThat(spans).anyMatch(span -> span.getEventsCount() > 1);
    assertThat(spans.stream().map(Span::getKind).distinct()).hasSize(5);
    assertThat(attributes)
        .anyMatch(attribute -> attribute.getValue().getArrayValue().getValuesCount() > 1)
        .anyMatch(attribute -> attribute.getValue().getKvlistValue().getValuesCount() > 1)
        .filteredOn(attribute -> attribute.getKey().equals(EventIdentity.ID_FIELD))
        .extracting(attribute -> attribute.getValue().getIntValue())
        .isEqualTo(
            IntStream.range(0, 2000)
                .mapToObj(index -> EventIdentity.composeId(BATCH_ID, index))
                .toList());
  }

  @Test
  void wideEventsHaveFiveTimesTheBytes() throws IOException {
    List<JsonNode> events = generateMix(createServices(EventStyle.WIDE).subList(0, 40));

    assertThat(computeMeanBytes(events)).isBetween(7300.0, 8000.0);
    assertThat(events.stream().mapToInt(event -> event.get("data").size()).average().orElseThrow())
        .isBetween(240.0, 260.0);
  }

  @Test
  void wideFieldsAreSparseKeepAppearingAndChangeType() throws IOException {
    ServiceSchema service = createServices(EventStyle.WIDE).getFirst();
    List<JsonNode> events = generateEvents(service, Signal.SPANS, 1000, NOW);
    List<String> names =
        events.stream().flatMap(event -> listNames(event).stream()).distinct().toList();
    JsonNode later = generateEvents(service, Signal.SPANS, 1, NOW.plusSeconds(60)).getFirst();

    assertThat(names).hasSizeBetween(1450, 1550);
    assertThat(listNames(later)).anyMatch(name -> !names.contains(name));
    assertThat(names)
        .filteredOn(name ->
            listValues(events, name).stream().map(JsonNode::getNodeType).distinct().count() > 1)
        .hasSizeBetween(20, 40);
  }

  private static List<ServiceSchema> createServices(EventStyle style) {
    return IntStream.range(0, 6)
        .mapToObj(seed -> ServiceSchema.createServices(40, style, 0, seed))
        .flatMap(List::stream)
        .toList();
  }

  /** A quarter of the events are logs, as in the workloads. */
  private List<JsonNode> generateMix(List<ServiceSchema> services) throws IOException {
    List<JsonNode> events = new ArrayList<>();
    for (int index = 0; index < services.size(); index++) {
      events.addAll(
          generateEvents(
              services.get(index), index % 4 == 0 ? Signal.LOGS : Signal.SPANS, 100, NOW));
    }
    return events;
  }

  private List<JsonNode> generateServerSpans(ServiceSchema service) throws IOException {
    return generateEvents(service, Signal.SPANS, 200, NOW).stream()
        .filter(event -> event.at("/data/span.kind").asText().equals("server"))
        .filter(event -> event.at("/data/status_code").asInt() == 1)
        .toList();
  }

  private List<JsonNode> generateEvents(
      ServiceSchema service, Signal signal, int count, Instant time) throws IOException {
    BatchShape shape = new BatchShape(WireFormat.EVENTS_JSON, signal, count, false);
    byte[] body = generator.generateBatch(BATCH_ID, List.of(service), shape, time).body();
    return Json.MAPPER.readTree(body).valueStream().toList();
  }

  private static boolean isOlderThan(JsonNode event, int seconds) {
    return Instant.parse(event.get("time").asText()).isBefore(NOW.minusSeconds(seconds));
  }

  private static List<String> listNames(JsonNode event) {
    return event.get("data").propertyStream().map(Map.Entry::getKey).toList();
  }

  private static List<JsonNode> listValues(List<JsonNode> events, String name) {
    return events.stream()
        .map(event -> event.get("data").path(name))
        .filter(value -> !value.isMissingNode())
        .toList();
  }

  private static double computeMeanBytes(List<JsonNode> values) {
    return values.stream().mapToInt(value -> Json.toBytes(value).length).average().orElseThrow();
  }

  private static <T> double computeShare(List<T> elements, Predicate<T> isIncluded) {
    return (double) elements.stream().filter(isIncluded).count() / elements.size();
  }
}
