# Metrics, ratios and text filters

## The problem

With the SDKs' default cumulative temporality, 0.1.0 summed a counter of 1,200 orders to 5,400 in our test, and a histogram's P99 was `null`. Both came with status 200.

## Where to subtract

| Option | Verdict |
| --- | --- |
| Convert to deltas at ingest | Not built. Any node takes any request, so it needs shared state per series, and it leaves stored points wrong. |
| Each shard keeps the first and last point of each series and bucket | Not built. Consecutive exports go to different partitions, so a reset without a new start time can be invisible in every shard. |
| Shards send all points, and the coordinator sorts and subtracts | Chosen, because it is exact. Memory grows with the points. |

Only the data tells that a field is a metric. The ordinary pass stops at the first cumulative point or histogram, and the coordinator starts a metric pass, which also reads the
10 minutes before the range. Other queries pay one directory lookup per block and calculation. The signal is a conflict error, so a 0.1.0 coordinator never merges a partial result that omits such points.

The start time is part of a series' identity. That separates restarts, and also replicas that send equal attributes. Two cases needed more:

- Some SDKs give a new series the start time of its process. If a first point were always a baseline, the first error of a long-running service would count as 0. If it always counted,
  a process that begins to report would add its whole history. It counts if other points with that start time came earlier.
  That alone counted the whole total of an hourly series beside a frequent one, so the series' own interval must also fit the scan. Two cases stay undecidable: an hourly series with one point
  in the scan counts whole, and the first point of an old instrument whose start time no other point shares is only a baseline.
- The specification says that a point whose start equals its time has an unknown start. But a millisecond clock can produce one by recording and flushing at once. We treat it as a baseline only if its scope is the Collector's.

Honeycomb's `RATE_SUM` subtracts consecutive buckets of any field. Ours would give a different number there, so it refuses fields that are not counters. It divides by the bucket's width. A granularity
below the export interval therefore gives spikes with the right mean. Dividing by each point's own interval would understate the total of series that export at different moments.

A trigger's bucket has at most 16 KiB, which cannot hold a point per series. Triggers refuse these metrics: at creation, by a trial on the last 10 minutes, and otherwise in their status.

## Names

`parent.id` is a plausible field of an event, so refusing relational prefixes by syntax would break working queries. They were first refused if no event in the range had the field.
That gave a 400 for a real field in a quiet range, and its check needed feature level 2, so `root.name` counted 0 until finalization. Now a search with limit 1 over all times, which 0.1.0 nodes also execute,
precedes the query. Only queries with such a prefix pay for it.

## Times

`experiments/query-load`, 4 partitions, the whole local cluster on 8 cores, 3 GiB query heaps. One cluster; the median and the slowest of 7 runs after 3 warm-ups, in ms.

| Query on 10 million events | Median | Slowest |
| --- | --- | --- |
| `COUNT` by route, of which there are 200; it ran first, on the coldest JVMs | 43 | 50 |
| Error ratio by route | 34 | 47 |
| Route: `contains`; with `ignore_case`; `matches` | 20; 22; 110 | 23; 26; 141 |
| Nearly unique URL: the same three | 111; 255; 3,401 | 139; 290; 4,647 |
| `SUM` and `RATE_SUM` of a cumulative counter with 2,000 series | 4,416 | 7,338 |
| The same on 1 million points | 320 | 399 |
| `P99` of a delta histogram | 1,254 | 1,335 |
| `P99` of a cumulative histogram, on 1 million points | 1,636 | 2,147 |

Ten million cumulative histogram points would exceed the memory limit. RE2/J simulates an NFA for each distinct value, so `contains` is much faster where it suffices.
