import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.luben.zstd.Zstd;
import dev.baton.bench.event.EventGenerator;
import dev.baton.bench.event.ServiceSchema;
import dev.baton.bench.event.WireFormat;
import dev.baton.common.Json;
import dev.baton.ingest.TestEncodings;
import dev.baton.ingest.decode.BatchEncoder;
import dev.baton.ingest.decode.BodyDecoder;
import dev.baton.ingest.decode.Compression;
import dev.baton.ingest.decode.Limits;
import dev.baton.ingest.decode.Slice;
import dev.baton.ingest.decode.Submission;
import dev.baton.ingest.events.EventsDecoder;
import dev.baton.ingest.events.MessagePackDecoder;
import dev.baton.ingest.otlp.OtlpJsonDecoder;
import dev.baton.ingest.otlp.Signal;
import io.opentelemetry.proto.trace.v1.TracesData;
import java.lang.management.ManagementFactory;

// Prints the CPU time per event from a request body to its block. See README.md.

static final int EVENT_COUNT = 32_768;
static final long WARM_UP_NS = Long.getLong("warmUpMs", 4_000) * 1_000_000;
static final long PASS_NS = Long.getLong("passMs", 300) * 1_000_000;
static final long SEED = System.nanoTime();

enum Format {
  OTLP_PROTOBUF,
  OTLP_JSON,
  EVENTS_JSON,
  EVENTS_MSGPACK
}

record Shape(Format format, int batchSize, int fieldCount, int schemaCount) {}

interface Operation {
  long processBody(byte[] body) throws Exception;
}

final BatchEncoder encoder = new BatchEncoder(Limits.MAX_REQUEST_BYTES);
final Inflater inflater = new Inflater(true);
final byte[] inflated = new byte[Limits.MAX_REQUEST_BYTES];
long checksum;

void main(String[] arguments) throws Exception {
  String shapePattern = arguments.length > 0 ? arguments[0] : ".*";
  String operationPattern = arguments.length > 1 ? arguments[1] : ".*";
  IO.println(
      "FORMAT/events/fields/schemas: block bytes, then CPU us as median (worst) of 3, per event");
  for (Format format : Format.values()) {
    for (int[] sizes :
        new int[][] {
          {100, 45, 1},
          {1, 45, 1},
          {10, 45, 1},
          {8192, 45, 1},
          {100, 10, 1},
          {100, 1000, 1},
          {10, 45, 30_000}
        }) {
      String name = "%s/%d/%d/%d".formatted(format, sizes[0], sizes[1], sizes[2]);
      if (name.matches(shapePattern)) {
        IO.println(
            name
                + ": "
                + measureShape(new Shape(format, sizes[0], sizes[1], sizes[2]), operationPattern));
      }
    }
  }
}

String measureShape(Shape shape, String operationPattern) throws Exception {
  List<byte[]> plain = generateBodies(shape);
  List<byte[]> gzip = plain.stream().map(TestEncodings::compressGzip).toList();
  List<byte[]> zstd = plain.stream().map(Zstd::compress).toList();
  Map<String, Callable<String>> operations = new LinkedHashMap<>();
  operations.put(
      "plain",
      () -> timeOperation(shape, plain, body -> encodeBody(shape, Compression.NONE, body)));
  operations.put(
      "gzip", () -> timeOperation(shape, gzip, body -> encodeBody(shape, Compression.GZIP, body)));
  operations.put(
      "zstd", () -> timeOperation(shape, zstd, body -> encodeBody(shape, Compression.ZSTD, body)));
  operations.put("jdk-gunzip-only", () -> timeOperation(shape, gzip, this::inflateWithJdk));
  if (shape.format() != Format.EVENTS_MSGPACK) {
    operations.put(
        "library-parse-only",
        () -> timeOperation(shape, plain, body -> parseWithLibrary(shape, body)));
  }
  long blockBytes =
      plain.stream().mapToLong(body -> encodeBody(shape, Compression.NONE, body)).sum();
  StringBuilder line = new StringBuilder(blockBytes / plain.size() / shape.batchSize() + " B");
  for (var operation : operations.entrySet()) {
    if (operation.getKey().matches(operationPattern)) {
      line.append(", " + operation.getKey() + " " + operation.getValue().call());
    }
  }
  return line.toString();
}

String timeOperation(Shape shape, List<byte[]> bodies, Operation operation) throws Exception {
  var threads = ManagementFactory.getThreadMXBean();
  double[] costsUs = new double[4];
  for (int pass = 0; pass < costsUs.length; pass++) {
    long startNs = threads.getCurrentThreadCpuTime();
    long eventCount = 0;
    long elapsedNs = 0;
    while (elapsedNs < (pass == 0 ? WARM_UP_NS : PASS_NS)) {
      for (byte[] body : bodies) {
        checksum += operation.processBody(body);
      }
      eventCount += (long) bodies.size() * shape.batchSize();
      elapsedNs = threads.getCurrentThreadCpuTime() - startNs;
    }
    costsUs[pass] = elapsedNs / 1e3 / eventCount;
  }
  Arrays.sort(costsUs, 1, costsUs.length);
  return "%.2f (%.2f)".formatted(costsUs[2], costsUs[3]);
}

long encodeBody(Shape shape, Compression compression, byte[] body) {
  BodyDecoder decoder =
      switch (shape.format()) {
        case OTLP_PROTOBUF -> Signal.TRACES;
        case OTLP_JSON -> new OtlpJsonDecoder(Signal.TRACES);
        case EVENTS_JSON -> new EventsDecoder.OfBatch("api");
        case EVENTS_MSGPACK -> new MessagePackDecoder(new EventsDecoder.OfBatch("api"));
      };
  var request = new Submission(1, "", decoder, compression, new Slice(body, 0, body.length), 0);
  var batch = encoder.encodeBatch(request).batch();
  if (batch.eventCount() != shape.batchSize()) {
    throw new AssertionError(batch.eventCount() + " events in " + shape);
  }
  return batch.payload().length;
}

long inflateWithJdk(byte[] gzip) throws DataFormatException {
  int headerBytes = 10;
  inflater.reset();
  inflater.setInput(gzip, headerBytes, gzip.length - headerBytes);
  CRC32 crc = new CRC32();
  crc.update(inflated, 0, inflater.inflate(inflated));
  return crc.getValue();
}

/** Parses with the generated protobuf classes, or with Jackson's streaming parser. */
long parseWithLibrary(Shape shape, byte[] body) throws IOException {
  if (shape.format() == Format.OTLP_PROTOBUF) {
    return TracesData.parseFrom(body).getResourceSpansCount();
  }
  try (JsonParser parser = Json.MAPPER.createParser(body)) {
    long total = 0;
    while (parser.nextToken() != null) {
      total +=
          parser.currentToken().isNumeric()
              ? (long) parser.getDoubleValue()
              : parser.getTextLength();
    }
    return total;
  }
}

List<byte[]> generateBodies(Shape shape) throws IOException {
  boolean isOtlp = shape.format() == Format.OTLP_PROTOBUF || shape.format() == Format.OTLP_JSON;
  var generator = new EventGenerator(SEED);
  var batchShape =
      new EventGenerator.BatchShape(
          isOtlp ? WireFormat.OTLP_HTTP : WireFormat.EVENTS_JSON,
          dev.baton.bench.event.Signal.SPANS,
          shape.batchSize(),
          false);
  var sharedServices = ServiceSchema.createServices(40, 45, SEED);
  int bodyCount =
      Math.max(
          shape.schemaCount(),
          EVENT_COUNT / shape.batchSize() / Math.max(1, shape.fieldCount() / 45));
  List<byte[]> bodies = new ArrayList<>();
  for (int i = 0; i < bodyCount; i++) {
    var services =
        shape.schemaCount() == 1 ? sharedServices : ServiceSchema.createServices(1, 45, SEED + i);
    byte[] body = generator.generateBatch(i, services, batchShape, Instant.now()).body();
    bodies.add(isOtlp ? convertTraces(shape, body) : convertEvents(shape, body));
  }
  return bodies;
}

/** Removes or repeats attributes to get from 45 fields to the shape's count. */
byte[] convertTraces(Shape shape, byte[] body) throws IOException {
  var traces = TracesData.parseFrom(body).toBuilder();
  for (var group : traces.getResourceSpansBuilderList()) {
    int removedCount = shape.fieldCount() < 45 ? group.getResource().getAttributesCount() : 0;
    if (removedCount > 0) {
      group.clearResource();
    }
    for (var span : group.getScopeSpansBuilder(0).getSpansBuilderList()) {
      var attributes = List.copyOf(span.getAttributesList());
      span.clearAttributes();
      for (int i = 0; i < attributes.size() + removedCount + shape.fieldCount() - 45; i++) {
        var attribute = attributes.get(i % attributes.size());
        span.addAttributes(
            attribute.toBuilder().setKey(attribute.getKey() + (i < attributes.size() ? "" : i)));
      }
    }
  }
  return shape.format() == Format.OTLP_JSON
      ? TestEncodings.encodeOtlpJson(traces.build(), false)
      : traces.build().toByteArray();
}

byte[] convertEvents(Shape shape, byte[] body) {
  JsonNode events = Json.parse(body, JsonNode.class);
  for (JsonNode event : events) {
    var fields = List.copyOf(event.get("data").properties());
    ObjectNode data = ((ObjectNode) event).putObject("data");
    for (int i = 0; i < fields.size() + shape.fieldCount() - 45; i++) {
      var field = fields.get(i % fields.size());
      data.set(field.getKey() + (i < fields.size() ? "" : i), field.getValue());
    }
  }
  return shape.format() == Format.EVENTS_JSON
      ? Json.toBytes(events)
      : TestEncodings.encodeMessagePack(Json.MAPPER.convertValue(events, Object.class));
}
