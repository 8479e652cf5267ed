// Usage: node unusual-inputs.mjs URL KEY
// Sends what UnusualInputsIT expects. The exit code is 1 if libhoney gets unexpected statuses.
import assert from "node:assert/strict";
import { ROOT_CONTEXT, trace } from "@opentelemetry/api";
import { OTLPLogExporter } from "@opentelemetry/exporter-logs-otlp-http";
import { OTLPTraceExporter as GrpcExporter } from "@opentelemetry/exporter-trace-otlp-grpc";
import { OTLPTraceExporter as JsonExporter } from "@opentelemetry/exporter-trace-otlp-http";
import { OTLPTraceExporter as ProtobufExporter } from "@opentelemetry/exporter-trace-otlp-proto";
import { resourceFromAttributes } from "@opentelemetry/resources";
import {
  BatchLogRecordProcessor,
  LoggerProvider,
  SimpleLogRecordProcessor,
} from "@opentelemetry/sdk-logs";
import { BasicTracerProvider, BatchSpanProcessor } from "@opentelemetry/sdk-trace-base";
import Libhoney from "libhoney";

const [url, key] = process.argv.slice(2);
process.env.OTEL_EXPORTER_OTLP_HEADERS = `x-honeycomb-team=${key},x-honeycomb-dataset=edge`;
const OVERSIZED_TEXT = "x".repeat(1_200_000);

async function sendLogs(Processor, records) {
  const exporter = new OTLPLogExporter({ url: `${url}/v1/logs` });
  const provider = new LoggerProvider({ processors: [new Processor({ exporter })] });
  for (const record of records) {
    provider.getLogger("test").emit(record);
  }
  await provider.shutdown();
}

async function sendSpans(exporter) {
  const provider = new BasicTracerProvider({
    resource: resourceFromAttributes({ "service.name": "shop" }),
    spanProcessors: [new BatchSpanProcessor(exporter)],
  });
  for (const attributes of [{ quota: 2 ** 63 }, { text: OVERSIZED_TEXT }]) {
    provider.getTracer("test").startSpan("operation", { attributes }).end();
  }
  await provider.shutdown();
}

async function sendEvents() {
  const statuses = [];
  const honeycomb = new Libhoney({
    apiHost: url,
    writeKey: key,
    dataset: "team/shop",
    responseCallback: (responses) =>
      statuses.push(...responses.map((response) => response.status_code)),
  });
  const tooManyFields = Object.fromEntries(Array.from({ length: 2_001 }, (_, i) => [`f${i}`, i]));
  for (const [sampleRate, data] of [
    [1, { http: { status: 200 } }],
    [1, tooManyFields],
    [3.3, { http: { status: 503 } }],
  ]) {
    Object.assign(honeycomb.newEvent().add(data), { sampleRate }).sendPresampled();
  }
  await honeycomb.flush();
  assert.deepEqual(statuses, [202, 400, 202]);
}

const context = trace.setSpanContext(ROOT_CONTEXT, {
  traceId: "4f2a9c0e6b1d48a7935e0c7b2d6f81aa",
  spanId: "eee19b7ec3c1b174",
  traceFlags: 1,
});
await sendLogs(
  SimpleLogRecordProcessor,
  Array(20).fill({
    body: "item skipped",
    context,
    timestamp: new Date(),
    observedTimestamp: new Date(),
  }),
);
const order = {
  body: { order: { state: "paid" } },
  severityNumber: 17,
  attributes: { severity: "high" },
};
await sendLogs(BatchLogRecordProcessor, Array(500).fill(order).with(250, { body: OVERSIZED_TEXT }));
await sendSpans(new GrpcExporter({ url }));
await sendSpans(new JsonExporter({ url: `${url}/v1/traces` }));
await sendSpans(new ProtobufExporter({ url: `${url}/v1/traces` }));
await sendEvents();
