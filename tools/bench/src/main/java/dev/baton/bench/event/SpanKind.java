package dev.baton.bench.event;

import static dev.baton.bench.event.FieldCatalog.getCommonField;

import java.util.List;

/**
 * One kind of instrumented operation, with its attributes from OpenTelemetry's conventions.
 *
 * @param code the OTLP {@code SpanKind}
 * @param namePrefix precedes the route's operation in the span's name
 */
record SpanKind(int code, String namePrefix, List<Field> attributes) {
  static final SpanKind HTTP_SERVER =
      new SpanKind(
          2,
          "",
          List.of(
              getCommonField("http.request.method"),
              getCommonField("url.full"),
              getCommonField("client.address"),
              getCommonField("user_agent.original"),
              getCommonField("http.response.body.size")));

  /** The kinds that a service may have besides {@link #HTTP_SERVER}. */
  static final List<SpanKind> OTHER_KINDS =
      List.of(
          new SpanKind(
              3,
              "fetch ",
              List.of(
                  getCommonField("http.request.method"),
                  getCommonField("url.full"),
                  createPeerAddress(),
                  getCommonField("http.response.body.size"))),
          new SpanKind(
              3,
              "sql ",
              List.of(
                  getCommonField("db.system.name"),
                  getCommonField("db.query.text"),
                  createPeerAddress(),
                  Field.ofInteger("db.response.returned_rows", event -> event.drawLogUniform(10)))),
          new SpanKind(
              3,
              "cache ",
              List.of(
                  Field.ofSkewedChoice("db.system.name", "redis"),
                  Field.ofNumbered("db.query.text", "GET session:", event -> event.userId),
                  createPeerAddress(),
                  Field.ofInteger("db.operation.batch.size", event -> event.drawLogUniform(5)))),
          new SpanKind(
              3,
              "rpc ",
              List.of(
                  Field.ofSkewedChoice("rpc.system", "grpc"),
                  Field.ofSkewedChoice("rpc.method", "Get", "List", "Authorize", "Update", "Quote"),
                  createPeerAddress(),
                  Field.ofInteger("rpc.grpc.status_code", event -> event.isError() ? 14 : 0))),
          new SpanKind(4, "publish ", createMessagingAttributes()),
          new SpanKind(5, "process ", createMessagingAttributes()),
          new SpanKind(
              1,
              "handle ",
              List.of(
                  Field.ofSkewedChoice(
                      "code.function.name", "validate", "render", "serialize", "price", "rank"),
                  getCommonField("thread.name"),
                  Field.ofInteger("code.line.number", event -> 40 + 37L * event.routeIndex),
                  Field.ofInteger("thread.id", event -> event.random.nextInt(200)))));

  private static Field createPeerAddress() {
    return Field.ofNumbered("network.peer.address", "10.0.7.", event -> event.drawSkewedIndex(60));
  }

  private static List<Field> createMessagingAttributes() {
    return List.of(
        Field.ofSkewedChoice("messaging.destination.name", "orders", "emails", "audit", "billing"),
        Field.ofHex("messaging.message.id", 16, event -> event.random.nextLong()),
        Field.ofSkewedChoice("messaging.system", "kafka"),
        Field.ofInteger("messaging.message.body.size", event -> event.drawLogUniform(16)));
  }
}
