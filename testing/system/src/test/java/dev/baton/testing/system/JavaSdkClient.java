package dev.baton.testing.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.opentelemetry.api.common.AttributeKey;
import io.opentelemetry.api.common.Attributes;
import io.opentelemetry.exporter.otlp.http.logs.OtlpHttpLogRecordExporter;
import io.opentelemetry.exporter.otlp.http.metrics.OtlpHttpMetricExporter;
import io.opentelemetry.exporter.otlp.http.trace.OtlpHttpSpanExporter;
import io.opentelemetry.exporter.otlp.logs.OtlpGrpcLogRecordExporter;
import io.opentelemetry.exporter.otlp.metrics.OtlpGrpcMetricExporter;
import io.opentelemetry.exporter.otlp.trace.OtlpGrpcSpanExporter;
import io.opentelemetry.sdk.OpenTelemetrySdk;
import io.opentelemetry.sdk.logs.SdkLoggerProvider;
import io.opentelemetry.sdk.logs.export.BatchLogRecordProcessor;
import io.opentelemetry.sdk.logs.export.LogRecordExporter;
import io.opentelemetry.sdk.metrics.SdkMeterProvider;
import io.opentelemetry.sdk.metrics.export.AggregationTemporalitySelector;
import io.opentelemetry.sdk.metrics.export.MetricExporter;
import io.opentelemetry.sdk.metrics.export.PeriodicMetricReader;
import io.opentelemetry.sdk.resources.Resource;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.export.BatchSpanProcessor;
import io.opentelemetry.sdk.trace.export.SpanExporter;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * An application on the OpenTelemetry Java SDK. Every 10 ms it emits a span and a log record with
 * the next {@code index}, and adds 1 to the counter {@code operations}.
 */
final class JavaSdkClient implements AutoCloseable {
  private static final Duration EXPORT_INTERVAL = Duration.ofMillis(50);

  /**
   * By default it equals the interval, after which the SDK reuses points that are still being sent.
   */
  private static final Duration METRIC_EXPORT_TIMEOUT = Duration.ofSeconds(30);

  private static final String KEY_HEADER = "x-honeycomb-team";

  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final AtomicLong operationCount = new AtomicLong();
  private final OpenTelemetrySdk sdk;

  private JavaSdkClient(
      String serviceName, SpanExporter spans, LogRecordExporter logs, MetricExporter metrics) {
    Resource resource = Resource.builder().put("service.name", serviceName).build();
    sdk =
        OpenTelemetrySdk.builder()
            .setTracerProvider(
                SdkTracerProvider.builder()
                    .addResource(resource)
                    .addSpanProcessor(
                        BatchSpanProcessor.builder(spans).setScheduleDelay(EXPORT_INTERVAL).build())
                    .build())
            .setLoggerProvider(
                SdkLoggerProvider.builder()
                    .addResource(resource)
                    .addLogRecordProcessor(
                        BatchLogRecordProcessor.builder(logs)
                            .setScheduleDelay(EXPORT_INTERVAL)
                            .build())
                    .build())
            .setMeterProvider(
                SdkMeterProvider.builder()
                    .addResource(resource)
                    .registerMetricReader(
                        PeriodicMetricReader.builder(metrics)
                            .setInterval(EXPORT_INTERVAL)
                            .setExporterTimeout(METRIC_EXPORT_TIMEOUT)
                            .build())
                    .build())
            .build();
    timer.scheduleWithFixedDelay(this::emitOperation, 0, 10, TimeUnit.MILLISECONDS);
  }

  static JavaSdkClient startGrpc(String url, String key) {
    return new JavaSdkClient(
        "java-grpc",
        OtlpGrpcSpanExporter.builder().setEndpoint(url).addHeader(KEY_HEADER, key).build(),
        OtlpGrpcLogRecordExporter.builder()
            .setEndpoint(url)
            .addHeader(KEY_HEADER, key)
            .setCompression("gzip")
            .build(),
        OtlpGrpcMetricExporter.builder()
            .setEndpoint(url)
            .addHeader(KEY_HEADER, key)
            .setAggregationTemporalitySelector(AggregationTemporalitySelector.deltaPreferred())
            .build());
  }

  static JavaSdkClient startHttp(String url, String key) {
    return new JavaSdkClient(
        "java-http",
        OtlpHttpSpanExporter.builder()
            .setEndpoint(url + "/v1/traces")
            .addHeader(KEY_HEADER, key)
            .build(),
        OtlpHttpLogRecordExporter.builder()
            .setEndpoint(url + "/v1/logs")
            .addHeader(KEY_HEADER, key)
            .setCompression("gzip")
            .build(),
        OtlpHttpMetricExporter.builder()
            .setEndpoint(url + "/v1/metrics")
            .addHeader(KEY_HEADER, key)
            .setAggregationTemporalitySelector(AggregationTemporalitySelector.deltaPreferred())
            .build());
  }

  /** Exports what is queued, and returns the number of operations. */
  long stopSending() {
    timer.close();
    assertThat(sdk.shutdown().join(1, TimeUnit.MINUTES).isSuccess())
        .as("the SDK has shut down")
        .isTrue();
    return operationCount.get();
  }

  @Override
  public void close() {
    timer.close();
    sdk.close();
  }

  private void emitOperation() {
    Attributes attributes =
        Attributes.of(AttributeKey.longKey("index"), operationCount.getAndIncrement());
    sdk.getTracer("test").spanBuilder("operation").setAllAttributes(attributes).startSpan().end();
    sdk.getLogsBridge()
        .get("test")
        .logRecordBuilder()
        .setBody("done")
        .setAllAttributes(attributes)
        .emit();
    sdk.getMeter("test").counterBuilder("operations").build().add(1);
  }
}
