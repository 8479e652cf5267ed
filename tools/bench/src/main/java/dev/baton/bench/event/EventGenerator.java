package dev.baton.bench.event;

import com.fulcrumgenomics.jlibdeflate.LibdeflateCompressor;
import dev.baton.verify.history.EventIdentity;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/**
 * Generates batches of realistic spans and log records straight into their wire format. Owned by
 * one thread. For example:
 *
 * {@snippet :
 * List<ServiceSchema> services = ServiceSchema.createServices(40, 45, seed);
 * BatchShape shape = new BatchShape(WireFormat.OTLP_HTTP, Signal.SPANS, 100, false);
 * byte[] body = new EventGenerator(seed).generateBatch(1, services, shape, Instant.now()).body();
 * }
 */
public final class EventGenerator {
  /** A larger OTLP batch comes from a collector, which merges the output of several pods. */
  private static final int EVENTS_PER_RESOURCE = 128;

  private static final int MAX_EVENT_BYTES = 1 << 17;

  private final SplittableRandom random;
  private final ByteWriter output = new ByteWriter();
  private final ByteArrayOutputStream compressed = new ByteArrayOutputStream();

  /** Its output has the size and the inflation time of zlib's, for half the CPU. */
  private final LibdeflateCompressor defaultCompressor =
      new LibdeflateCompressor(LibdeflateCompressor.DEFAULT_LEVEL);

  /** {@code eventCount} is from 1 to 8,192, and includes span events. */
  public record BatchShape(
      WireFormat format, Signal signal, int eventCount, Compression compression) {
    public BatchShape(WireFormat format, Signal signal, int eventCount, boolean isGzipped) {
      this(format, signal, eventCount, isGzipped ? Compression.GZIP_DEFAULT : Compression.NONE);
    }

    public boolean isGzipped() {
      return compression != Compression.NONE;
    }
  }

  public EventGenerator(long seed) {
    random = new SplittableRandom(seed);
  }

  /**
   * The events end shortly before {@code sendTime}, and carry the {@link EventIdentity} of batch
   * {@code id}.
   */
  public GeneratedBatch generateBatch(
      long id, List<ServiceSchema> services, BatchShape shape, Instant sendTime) {
    output.clear();
    boolean isOtlp = shape.format() != WireFormat.EVENTS_JSON;
    BatchEncoder encoder =
        isOtlp
            ? new OtlpEncoder(output, shape.signal())
            : new EventsApiEncoder(output, shape.signal());
    long sendTimeNs = Duration.between(Instant.EPOCH, sendTime).toNanos();
    short[] outcomeKeys = new short[shape.eventCount()];
    long fingerprintSum = 0;
    for (int index = 0; index < shape.eventCount(); index++) {
      fingerprintSum += EventIdentity.computeFingerprint(EventIdentity.composeId(id, index));
    }
    int datasetIndex = random.nextInt(services.size());
    EventDraft event = new EventDraft(random, services.get(datasetIndex), !isOtlp);
    for (int first = 0; first < shape.eventCount(); first += EVENTS_PER_RESOURCE) {
      int serviceIndex = isOtlp ? random.nextInt(services.size()) : datasetIndex;
      event.startResource(services.get(serviceIndex));
      output.reserveBytes(MAX_EVENT_BYTES);
      encoder.beginResource(event);
      int end = Math.min(shape.eventCount(), first + EVENTS_PER_RESOURCE);
      int index = first;
      while (index < end) {
        event.startEvent(EventIdentity.composeId(id, index), sendTimeNs);
        outcomeKeys[index++] =
            (short)
                (serviceIndex * Outcome.COUNT
                    + Outcome.computeIndex(event.routeIndex, event.statusCode, event.durationUs));
        int spanEventCount =
            shape.signal() == Signal.SPANS ? Math.min(event.drawSpanEventCount(), end - index) : 0;
        Arrays.fill(outcomeKeys, index, index + spanEventCount, GeneratedBatch.NO_OUTCOME);
        index += spanEventCount;
        output.reserveBytes(MAX_EVENT_BYTES);
        encoder.writeEvent(event, spanEventCount);
      }
      encoder.endResource();
    }
    encoder.endBatch();
    byte[] body =
        switch (shape.compression()) {
          case NONE -> output.toByteArray();
          case GZIP_FASTEST -> compressAtFastestLevel();
          case GZIP_DEFAULT -> defaultCompressor.gzipCompress(output.toByteArray());
        };
    return new GeneratedBatch(
        id,
        shape.format(),
        shape.signal(),
        selectPath(shape, event.service),
        body,
        shape.isGzipped(),
        fingerprintSum,
        outcomeKeys);
  }

  private static String selectPath(BatchShape shape, ServiceSchema service) {
    boolean isSpans = shape.signal() == Signal.SPANS;
    return switch (shape.format()) {
      case OTLP_HTTP -> isSpans ? "/v1/traces" : "/v1/logs";
      case OTLP_GRPC ->
          "/opentelemetry.proto.collector."
              + (isSpans ? "trace.v1.Trace" : "logs.v1.Logs")
              + "Service/Export";
      case EVENTS_JSON -> "/1/batch/" + service.name();
    };
  }

  private byte[] compressAtFastestLevel() {
    compressed.reset();
    try (OutputStream gzip = new FastGzipOutputStream(compressed)) {
      output.writeTo(gzip);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return compressed.toByteArray();
  }

  private static final class FastGzipOutputStream extends GZIPOutputStream {
    FastGzipOutputStream(OutputStream target) throws IOException {
      super(target, 16 * 1024);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
