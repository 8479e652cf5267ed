# The query engine, and the peers

**Problem.** Baton could store events in an existing columnar engine in place of its own blocks and scan. The preliminary research measured
ClickHouse and DuckDB on other data, and summed the conventional pipeline from parts. Every figure below is ours unless it says otherwise, from
[experiments/peers](../experiments/peers), whose README lists how the setup favors each side.

## Engines

10 million spans of 45 fields, one query thread, a warm page cache, AMD EPYC. A run's figure is the median wall time of five alternating repeats, and
a cell is the median (worst) of the runs. Two runs shared a machine with a load average of 30 to 200; two had four vCPUs each, beside other benchmarks.
Counts agreed in every query.

| Measure | Baton, 4 runs | ClickHouse 26.7, 4 runs | DuckDB 2.0, 1 run |
| --- | --- | --- | --- |
| Ingest from OTLP bytes to merged files, CPU µs/event | 8.2 (8.9) | 18.4 (19.4) | 23.5 (1 million events) |
| Disk bytes per event | 108 (110) | 109 (110) | 160 |
| **Errors: count and p99 by service**, ms | 144 (182) | 306 (342) | 93 |
| Count and p99 by service and minute | 455 (474) | 746 (916) | 1,138 |
| One of 40 services: count and p99 by route | 105 (112) | 21 (27) | 81 |
| Count where the URL contains a text | 920 (1,114) | 700 (775) | 735 |
| Distinct users | 490 (597) | 460 (544) | 366 |
| Trace by ID | 75 (91) | 32 (56) | 396 |
| Newest 100 errors | 33 (51) | 414 (798) | 34 |
| List of datasets | 144 (288) | 254 (276) | 93 |
| Top 100 of 5,000 tenants by count, with p99 | 805 (841) | 746 (991) | 1,693 |
| Top 100 of 2 million users by count, with p99 | 1,280 (1,401) | 2,660 (4,107) | 5,140 |
| Top 100 of 10 million request IDs by count, with p99 (2 runs) | 1,945 (1,989) | 10,488 (12,389) | 9,357 |
| Top 100 of 2 million users by total duration (2 runs) | 2,897 (2,970) | 1,487 (1,658) | 1,488 |

**Decision: keep Baton's blocks and scan.** Ingest decides it, and not query speed. In profiles of `fleet`, queries take about a tenth of a query
node's CPU. Baton's ingest figure includes the parse, which happens once for all readers, whereas each peer replica pays its whole figure.
The peers also need a typed schema in advance, which 30,000 environments do not have; the preliminary research put ClickHouse's schemaless tables at 21 to 61 µs.

The target for the bold row is half of ClickHouse's time. The four runs gave 0.48, 0.60, 0.43 and 0.40: met at the median, and missed in the worst run.
DuckDB is faster than both there. Baton's worst gaps are open:

- **One dataset of many, 5 times ClickHouse.** Row groups are in sequence order and mix datasets, whereas ClickHouse sorts by service. Row groups
  per dataset would close it, at the cost of smaller groups and a merge in the ordered export.
- **A trace, 2.3 times.** It reads the whole Bloom filter of every row group, where one word would do.
- **Millions of groups ordered by anything but the count, 2 times.** The table is built on the shard, serialized, and built again on the coordinator.

## The whole pipeline

A collector, three Kafka brokers without fsync, two ClickHouse stores and two consumers:

| Events/s | Conventional pipeline, CPU µs/event | Baton `uniform` through a switch | Runs |
| --- | --- | --- | --- |
| 50,000 | 91.1, 90.0 | 98.5, 74.5 | Alternating, 30 s each, on an overloaded machine |
| 78,000, the peer harness's limit | 81.5, 78.6 | Not measured | 60 s each, on 12 vCPUs |
| 150,000 | Not reached | 32.0 | One run of 30 s, on a busy machine |

At 78,000 events/s the peer's terms were 16 µs for the collector, 11 for the brokers, 21 for each store and 5 for each consumer. That is about twice the
39 to 48 µs that the preliminary research summed from parts on a quiet machine.

We expected a constant ratio, which was wrong. At 50,000 events/s Baton is no cheaper than the peer: it used about the same four to five cores at 50,000
as at 150,000, so fixed costs dominate short runs at low rates. We did not profile those; it appends far more often than the peer, which batches for 50 ms twice. No
run compares both at one high rate, so these figures do not establish a ratio there.

## Migration

| Migration | Longest ack, ms | Longest delivery gap, ms | Duplicated, lost | Extra CPU, µs/event |
| --- | --- | --- | --- | --- |
| Tuned MirrorMaker 2, 20,000 events/s, 3 runs | 113, 90, 76 | 902, 226, 615 | 0, 0 | 44, 30, 17 in the mirror, plus the target's brokers |
| Baton, 50,000 events/s, 2 runs | 66, 175 (whole run) | Not measured | 0, 0 | No copying |

The preliminary research paused producers for 1 s, until offsets were translated. That is unnecessary: a producer can resume once the mirror has drained, and
only consumers wait. So with one perfectly coordinated producer, MirrorMaker's stall is as short as Baton's. What it lacks is a fence against a producer that
missed the stop, and a migration that does not copy every event.

## Mistakes in the benchmark

- DuckDB first cost 58 µs per event, with automatic commits; one transaction brought it to 23.5. Its query times are from the first load.
- The stores first had one thread each, which saturates at 50,000 events/s, so a higher rate would have hidden part of their CPU time. They now have a shard per
  partition, and the measurement ends when the readers do. The 50,000 row is from before that change.
- With followers that fetch every 10 ms, an idle broker used about a quarter of a core. The pipeline uses 50 ms.

## The comparison after the scan changes

This supersedes the first table and its open gaps; [query-execution.md](query-execution.md) has the changes.

`experiments/peers/run QueryComparison` at ff7795a: 10 million spans of 45 fields, one query thread, warm page cache. The engines run each query alternately, and
their counts must agree. Cells are the median (worst) of three runs' median wall times. The runs had new seeds, and ran side by side on 10 or 11 vCPUs of a busy AMD EPYC machine.
There are 5,000 tenants, 2 million users and 10 million request IDs. Baton's disk bytes omit its last unflushed batches; a row group takes 111.

| Measure | Baton | ClickHouse 26.7 | DuckDB 2.0 |
| --- | --- | --- | --- |
| Ingest from OTLP bytes to merged files, CPU µs/event | 5.0 (5.3) | 14.7 (14.8) | 17.0 (18.0) |
| Disk bytes per event | 108 (109) | 110 (110) | 154 (154) |
| **Errors: count and p99 by service**, ms | 52 (53) | 289 (290) | 74 (80) |
| Count and p99 by service and minute | 281 (306) | 638 (762) | 951 (953) |
| Heatmap of durations by minute | 202 (230) | 446 (464) | 319 (336) |
| One service: count and p99 by route | 35 (36) | 19 (23) | 64 (68) |
| Count where the URL contains a text | 886 (919) | 648 (651) | 657 (701) |
| Distinct users | 251 (350) | 302 (462) | 281 (324) |
| Trace by ID | 21 (22) | 25 (29) | 182 (186) |
| Newest 100 errors | 32 (43) | 266 (325) | 25 (26) |
| List of datasets | 42 (59) | 159 (188) | 53 (56) |
| Top 100 of tenant.id by count, with p99 | 349 (402) | 723 (751) | 1,255 (1,317) |
| Top 100 of user.id by count, with p99 | 730 (776) | 2,844 (2,860) | 4,802 (5,726) |
| Top 100 of request.id by count, with p99 | 1,168 (1,262) | 9,559 (9,614) | 5,432 (5,783) |
| Top 100 of user.id by total duration | 1,108 (1,114) | 1,760 (1,905) | 1,640 (1,754) |

The target for the bold row is half of ClickHouse's time. The runs gave 0.16, 0.18 and 0.21. Baton is slower than ClickHouse for one service of 40 (1.8 times)
and for the URL search (1.4 times). Its heatmap also keeps the bins of percentiles; the peers only count rows by bucket.
