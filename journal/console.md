# The console's state and charts

## Problem

In Chromium, the 0.1.0 console showed an old answer under a green "Complete" while its node was paused, 0 ms for figures that
no node reported, and "ok" for disabled rules. Each view had its own refresh loop, and each treated the lack of an error as
proof that its data was current.

## Decisions

Nothing here was benchmarked; the alternatives were rejected by reasoning.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Staleness | One polling loop that marks a view stale after 2.5 s without an answer, and lets the request continue | A short request timeout: a query may take 30 s. |
| The age of an answer | A time of day, which stays true when refreshing stops | "200 ms before the query", which looks fresh forever |
| The end of the time range | The node's clock, read before each query | The browser's clock drew a drop to zero. The newest bucket with data would hide a real outage. |
| Partial buckets | Drawn and shaded | Omitting them hid up to 2.8 hours of a 7-day range. |
| Charts | uPlot as a WebJar. It has no dependencies, needs no bundler, and writes no markup, so the Trusted Types policy stays. | Adding cursors, ticks and zoom to the SVG code |
| Dashboards | The address and the browser's storage | A metadata table needs a new format, limits and deletion. The cost is that a team shares links, not a list. |

## Failures

- `display: contents` in an ID selector overrode `hidden`, so a dashboard's panels stayed visible below a trace. Only a screenshot showed it.
- Six seconds after two of three Kafka brokers were killed, their cluster still had its earlier, passed checks, and was shown as healthy. The badge now also reads the servers' states.
- The API accepts `AND` but replies with `and`, so the rule form offered both.

## Open

Query nodes do not tell a key's environment or kind, nor the ingest addresses. So the page cannot name the environment, its
instructions have placeholders, and an ingest key gets the same message as a revoked one.
