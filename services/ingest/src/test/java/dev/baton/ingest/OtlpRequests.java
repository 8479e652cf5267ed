package dev.baton.ingest;

import dev.baton.ingest.otlp.Signal;

/** Builds OTLP/JSON in which single quotes stand for double quotes. */
final class OtlpRequests {
  private OtlpRequests() {}

  static String wrapRecords(Signal signal, String resourceAttributes, String records) {
    String template =
        switch (signal) {
          case TRACES -> "{'resourceSpans':[{%s,'scopeSpans':[{'spans':[%s]}]}]}";
          case LOGS -> "{'resourceLogs':[{%s,'scopeLogs':[{'logRecords':[%s]}]}]}";
          case METRICS ->
              "{'resourceMetrics':[{%s,'scopeMetrics':[{'metrics':[{'name':'m','gauge':{'dataPoints':[%s]}}]}]}]}";
        };
    return template.formatted("'resource':{'attributes':[" + resourceAttributes + "]}", records);
  }

  static String formatAttribute(String key, String text) {
    return "{'key':'%s','value':{'stringValue':'%s'}}".formatted(key, text);
  }
}
