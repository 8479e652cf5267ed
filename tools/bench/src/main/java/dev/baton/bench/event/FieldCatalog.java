package dev.baton.bench.event;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.baton.verify.history.EventIdentity;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;

/**
 * The attributes of an instrumented web service: OpenTelemetry's conventional ones, and its own.
 */
final class FieldCatalog {
  static final List<String> NOUNS =
      List.of(
          ("account address article asset booking campaign cart catalog checkout comment contract coupon customer delivery device "
                  + "document export feed inventory invoice ledger listing media member message notification offer order payment payout playlist pricing product profile quote refund "
                  + "report review route search session shipment subscription ticket upload vehicle wallet workflow")
              .split(" ", -1));

  /** The attributes of every span and log record in {@link EventStyle#FIXED}. */
  static final List<Field> COMMON_FIELDS =
      List.of(
          Field.ofText(
              "http.request.method",
              (event, output) -> output.writeBytes(event.getRoute().method())),
          Field.ofText(
              Outcome.ROUTE_FIELD,
              (event, output) -> output.writeBytes(event.getRoute().template())),
          Field.ofInteger(Outcome.STATUS_FIELD, event -> event.statusCode),
          Field.ofText("url.full", FieldCatalog::writeUrl),
          Field.ofInteger("http.response.body.size", event -> event.drawLogUniform(18)),
          Field.ofText("client.address", FieldCatalog::writeClientAddress),
          Field.ofChoice(
              "user_agent.original",
              event -> event.userId,
              "Mozilla/5.0 (Windows NT 10.0; Win64; x64) AppleWebKit/537.36 Chrome/143.0.0.0 Safari/537.36",
              "Mozilla/5.0 (iPhone; CPU iPhone OS 19_2 like Mac OS X) AppleWebKit/605.1.15 Mobile/15E148",
              "Mozilla/5.0 (X11; Linux x86_64; rv:146.0) Gecko/20100101 Firefox/146.0",
              "okhttp/5.3.2",
              "Go-http-client/2.0",
              "python-requests/2.33.0",
              "axios/1.13.2"),
          Field.ofNumbered("user.id", "user-", event -> event.userId),
          Field.ofText(
              "request.id",
              (event, output) ->
                  writeUuid(event.random.nextLong(), event.random.nextLong(), output)),
          Field.ofNumbered("tenant.id", "tenant-", event -> event.userId % 5000),
          Field.ofChoice(
              "db.system.name", event -> event.routeIndex, "postgresql", "postgresql", "mysql"),
          Field.ofText(
              "db.query.text", (event, output) -> output.writeBytes(event.getRoute().statement())),
          Field.ofFraction("db.duration_ms", event -> event.random.nextLong(event.durationUs)),
          Field.ofFlag("cache.hit", event -> event.random.nextInt(10) < 7),
          Field.ofNumbered("thread.name", "http-worker-", event -> event.random.nextInt(32)),
          Field.ofInteger(EventIdentity.ID_FIELD, event -> event.id),
          Field.ofInteger(
              EventIdentity.FINGERPRINT_FIELD,
              event -> EventIdentity.computeFingerprint(event.id)));

  /** Is an attribute of a span, and the body of a log record. */
  static final Field SPAN_MESSAGE = Field.ofText("message", FieldCatalog::writeMessage);

  static final Field LOG_BODY = Field.ofText("body", FieldCatalog::writeLogBody);

  /** What a log record states in attributes because only spans have it built in. */
  static final Field DURATION = Field.ofFraction(Outcome.DURATION_FIELD, event -> event.durationUs);

  static final Field OPERATION_NAME = Field.ofText("name", FieldCatalog::writeOperationName);

  static final List<Field> SPAN_EVENT_FIELDS =
      List.of(
          getCommonField(EventIdentity.ID_FIELD),
          getCommonField(EventIdentity.FINGERPRINT_FIELD),
          SPAN_MESSAGE,
          new Field.Namespaced(Field.ofInteger("attempt", event -> event.drawLogUniform(3))),
          new Field.Namespaced(Field.ofFraction("wait_ms", event -> event.drawLogUniform(15))));

  static final List<Function<String, Field>> CUSTOM_FIELD_FACTORIES =
      List.of(
          prefix -> Field.ofInteger(prefix + "id", event -> event.random.nextInt(5_000_000)),
          prefix -> Field.ofInteger(prefix + "count", event -> event.drawLogUniform(7)),
          prefix ->
              Field.ofInteger(
                  prefix + "retry_count", event -> event.isError() ? event.random.nextInt(4) : 0),
          prefix -> Field.ofInteger(prefix + "size_bytes", event -> event.drawLogUniform(20)),
          prefix -> Field.ofFraction(prefix + "amount", event -> 10 * event.drawLogUniform(16)),
          prefix -> Field.ofFraction(prefix + "wait_ms", event -> event.drawLogUniform(15)),
          prefix -> Field.ofFlag(prefix + "enabled", event -> event.userId % 5 != 0),
          prefix -> Field.ofFlag(prefix + "is_new", event -> event.random.nextInt(8) == 0),
          prefix ->
              Field.ofSkewedChoice(
                  prefix + "state", "active", "pending", "completed", "cancelled", "expired"),
          prefix ->
              Field.ofSkewedChoice(
                  prefix + "source", "web", "ios", "android", "partner_api", "batch_import"),
          prefix ->
              Field.ofChoice(
                  prefix + "tier",
                  event -> event.userId,
                  "free",
                  "free",
                  "starter",
                  "business",
                  "enterprise"),
          prefix ->
              Field.ofChoice(
                  prefix + "locale",
                  event -> event.userId,
                  "en-US",
                  "en-US",
                  "en-GB",
                  "de-DE",
                  "pt-BR",
                  "ja-JP",
                  "fr-FR",
                  "es-MX",
                  "hi-IN"),
          prefix -> Field.ofNumbered(prefix + "shard", "shard-", event -> event.objectId % 64),
          prefix -> Field.ofNumbered(prefix + "sku", "SKU-", event -> event.drawLogUniform(17)));

  private FieldCatalog() {}

  /** Returns the 14 attributes that describe a pod of service {@code name}. */
  static List<Field> createResourceFields(String name, String namespace, SplittableRandom random) {
    String podPrefix = name + "-" + HexFormat.of().toHexDigits(random.nextInt()) + "-";
    int languageIndex = random.nextInt(Integer.MAX_VALUE);
    return List.of(
        Field.ofSkewedChoice("service.name", name),
        Field.ofNumbered(
            "service.version", "2." + random.nextInt(40) + ".", event -> event.podId % 2),
        Field.ofText(
            "service.instance.id",
            (event, output) -> writeUuid(event.podId, event.podId * event.podId, output)),
        Field.ofSkewedChoice("deployment.environment.name", "production"),
        Field.ofSkewedChoice("cloud.provider", "aws"),
        Field.ofSkewedChoice("cloud.region", "us-east-1"),
        Field.ofChoice(
            "cloud.availability_zone",
            event -> event.podId,
            "us-east-1a",
            "us-east-1b",
            "us-east-1c"),
        Field.ofSkewedChoice("k8s.namespace.name", namespace),
        Field.ofNumbered("k8s.cluster.name", "prod-", event -> event.podId % 4),
        Field.ofNumbered("k8s.pod.name", podPrefix, event -> event.podId % 100_000),
        Field.ofNumbered("host.name", "ip-10-0-4-", event -> event.podId % 251),
        Field.ofInteger("process.pid", event -> event.podId % 32_749),
        Field.ofChoice(
            "telemetry.sdk.language", _ -> languageIndex, "java", "go", "nodejs", "python"),
        Field.ofSkewedChoice("telemetry.sdk.version", "1." + random.nextInt(30, 69) + ".0"));
  }

  /** Returns {@code count} attributes with distinct names under {@code namespace}. */
  static List<Field> createCustomFields(String namespace, int count, SplittableRandom random) {
    return random
        .ints(0, NOUNS.size() * CUSTOM_FIELD_FACTORIES.size())
        .distinct()
        .limit(count)
        .mapToObj(index ->
            CUSTOM_FIELD_FACTORIES
                .get(index / NOUNS.size())
                .apply(namespace + "." + NOUNS.get(index % NOUNS.size()) + "."))
        .toList();
  }

  static Field getCommonField(String name) {
    return COMMON_FIELDS.stream()
        .filter(field -> new String(field.name(), UTF_8).equals(name))
        .findFirst()
        .orElseThrow();
  }

  static void writeOperationName(EventDraft event, ByteWriter output) {
    output.writeAscii(event.kind.namePrefix());
    output.writeBytes(event.getRoute().operationName());
  }

  static void writeSpanEventName(EventDraft event, ByteWriter output) {
    output.writeAscii(event.random.nextBoolean() ? "retry scheduled" : "lock acquired");
  }

  private static void writeLogBody(EventDraft event, ByteWriter output) {
    if (event.service.isVaried()) {
      TextTemplates.writeLogMessage(event, output);
    } else {
      writeMessage(event, output);
    }
  }

  private static void writeUrl(EventDraft event, ByteWriter output) {
    output.writeBytes(event.getRoute().urlPrefix());
    output.writeDecimal(event.objectId);
    if (event.objectId % 3 == 0) {
      output.writeAscii("?page=");
      output.writeDecimal(event.drawLogUniform(6));
    }
  }

  static void writeClientAddress(EventDraft event, ByteWriter output) {
    long address = event.userId * 0x9e3779b1L;
    for (int shift = 24; shift >= 0; shift -= 8) {
      output.writeDecimal((address >>> shift) & 0xff);
      output.writeAscii(shift > 0 ? "." : "");
    }
  }

  static void writeMessage(EventDraft event, ByteWriter output) {
    output.writeAscii(
        event.isError() ? "upstream call failed for object " : "request completed for object ");
    output.writeDecimal(event.objectId);
    output.writeAscii(" in ");
    output.writeDecimal(event.durationUs / 1000);
    output.writeAscii(" ms");
  }

  private static void writeUuid(long high, long low, ByteWriter output) {
    output.writeHex(high >>> 32, 8);
    output.writeByte('-');
    output.writeHex(high >>> 16, 4);
    output.writeAscii("-4");
    output.writeHex(high, 3);
    output.writeByte('-');
    output.writeHex((low >>> 50) | 0x8000, 4);
    output.writeByte('-');
    output.writeHex(low, 12);
  }
}
