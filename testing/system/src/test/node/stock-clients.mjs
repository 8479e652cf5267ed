// Usage: node stock-clients.mjs URL KEY
// Sends numbered events through each client until standard input closes, then prints their count.
// The exit code is 1 if a client reported an error.
import { DiagLogLevel, diag } from "@opentelemetry/api";
import { OTLPTraceExporter as GrpcExporter } from "@opentelemetry/exporter-trace-otlp-grpc";
import { OTLPTraceExporter as JsonExporter } from "@opentelemetry/exporter-trace-otlp-http";
import { OTLPTraceExporter as ProtobufExporter } from "@opentelemetry/exporter-trace-otlp-proto";
import { resourceFromAttributes } from "@opentelemetry/resources";
import { BasicTracerProvider, BatchSpanProcessor } from "@opentelemetry/sdk-trace-base";
import Libhoney from "libhoney";

const [url, key] = process.argv.slice(2);
process.env.OTEL_EXPORTER_OTLP_HEADERS = `x-honeycomb-team=${key}`;

function reportError(...details) {
  console.error(...details);
  process.exitCode = 1;
}

function createProvider(serviceName, exporter) {
  return new BasicTracerProvider({
    resource: resourceFromAttributes({ "service.name": serviceName }),
    spanProcessors: [new BatchSpanProcessor(exporter, { scheduledDelayMillis: 50 })],
  });
}

diag.setLogger({ error: reportError, warn: reportError }, DiagLogLevel.WARN);
const providers = [
  createProvider("node-grpc", new GrpcExporter({ url })),
  createProvider("node-json", new JsonExporter({ url: `${url}/v1/traces` })),
  createProvider("node-protobuf", new ProtobufExporter({ url: `${url}/v1/traces` })),
];
const honeycomb = new Libhoney({
  apiHost: url,
  writeKey: key,
  dataset: "libhoney",
  responseCallback: (responses) =>
    responses.filter((response) => response.status_code !== 202).forEach(reportError),
});

let eventCount = 0;
const timer = setInterval(() => {
  const attributes = { index: eventCount++ };
  for (const provider of providers) {
    provider.getTracer("test").startSpan("operation", { attributes }).end();
  }
  honeycomb.sendNow(attributes);
}, 10);

process.stdin.resume().on("end", async () => {
  clearInterval(timer);
  await Promise.all([honeycomb.flush(), ...providers.map((provider) => provider.shutdown())]);
  console.log(eventCount);
});
