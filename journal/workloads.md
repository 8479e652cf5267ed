# Varied events, an incident and wide events

## Problem

In 0.1.0's generator, all events of a service had the same fields in the same order, and each environment was sized from its
future traffic. [Benchmarks](../docs/benchmarks.md) defines the replacements.

## Calibration

One large environment through 0.1.0's encoder and merger, per event; one run each on an overloaded machine.

| Events | Request bytes | Log bytes | Merged bytes | Generator CPU with gzip, µs |
| --- | --- | --- | --- | --- |
| Fixed, as in `demo` | 385 | 113 | 103 | 6.8 |
| Varied, first attempt | 528 | 175 | 151 | 9.8 |
| Varied, with a request UUID and more random keys (shipped) | 549 | 196 | 173 | 11.1 |
| Wide, before those two additions | 5,110 | 2,252 | 978 | 69 |

The first attempt had every intended property, and was still easier than other data of its size, which takes 167 to 214 bytes.
Every span kind keeps the route and the status code, so that rules match as many events as before. Lateness is drawn per event,
which gives nearly every block a range of hours. A checksum test pins the bodies of `demo` and `uniform` to those of 0.1.0.

## 0.1.0 against 0929f2b

Each cluster had 42 server cores on 12 virtual machines: 3 × 2 for controllers and jobs, 3 × 3 for both BookKeeper clusters,
3 × 5 for ingest and 3 × 4 for queries. It had TLS, no minimum log retention and a 3 ms round trip through tunnels. Three sets of machines per
workload each ran both versions, in alternating order, for 120 s through a switch after 30 s of warm-up. 0.1.0 ran with `--sizing base`.
One zone's processes were sampled at 50 Hz in both versions. Machines differ in speed; gunzip took 3.0 to 4.6 µs per varied event.

We chose the rates, and they are not peaks. They are low enough that compilation and other fixed costs are a large part of each figure.
Cells are the median (worst) of three runs.

| At 250,000 events/s | `fleet`, 0.1.0 | `fleet`, 0929f2b | `incident`, 0.1.0 | `incident`, 0929f2b |
| --- | --- | --- | --- | --- |
| Verified; all gates held | 3; 2 | 3; 1 | 3; 0 | 3; 0 |
| CPU, µs per event | 40.6 (42.1) | 46.3 (47.7) | 50.3 (51.7) | 60.4 (62.0) |
| Ingest | 19.1 (19.6) | 20.4 (21.0) | 20.3 (20.5) | 21.1 (22.0) |
| Query | 12.0 (12.5) | 12.6 (12.7) | 19.6 (19.7) | 24.4 (27.8) |
| Log | 5.9 (6.4) | 6.8 (6.9) | 5.7 (7.1) | 6.4 (6.4) |
| Job | 2.3 (2.8) | 4.1 (4.5) | 2.6 (3.4) | 3.9 (5.4) |
| Controller | 1.9 (2.0) | 3.5 (3.7) | 2.0 (2.6) | 3.5 (4.2) |
| Log bytes; stored bytes (medians) | 193; 178 | 193; 176 | 195; 179 | 195; 176 |
| Worst-window ack p99, ms | 185 (500) | 287 (807) | 239 (291) | 528 (659) |
| Worst-window queryable p99, ms | 545 (545) | 524 (569) | 549 (4,555) | 518 (520) |
| Switch, s | 12.8 (13.9) | 19.0 (20.6) | 13.6 (15.5) | 15.3 (20.8) |
| Other tenants' failed requests | 0 (0) | 0 (0) | 45 (120) | 0 (0) |
| Failed queries of the incident, of about 6,170 | | | 881 (1,975) | 225 (1,319) |

**The newer code costs 14% more on `fleet` and 20% more on `incident`**, and its ack tail is longer. Controllers and job nodes account for
most of the first figure. It isolates the other tenants, but the surging tenant's own queries still time out.

`wide` is mostly unmeasured. Its verification compares about 200,000 events of five times the size, which took the one finished run almost three minutes.

| Events/s | Version | Runs | Result |
| --- | --- | --- | --- |
| 50,000 | 0.1.0 | 2 | Overloaded; switches of 103 and 129 s. Ended during verification |
| 50,000 | 0929f2b | 1 | Overloaded; a switch of 132 s, and an ack p99 of 88 and 123 s at the two generators. Ended during verification |
| 30,000 | 0.1.0 | 1 | Verified; ack p99 408 ms; 395 µs (ingest 183, query 130, log 48); 1,997 log and 1,554 stored bytes |
| 30,000 | 0929f2b | 2 | Switches of 18 and 20 s. Ended after 160 s of verification |

## CPU profile of 0929f2b

Percent of each process's samples by async-profiler, over 90 s from the second half of the warm-up to just after the switch, so compilation
weighs more than in a long run. Two processes per row; one for `incident`. A class gets the samples in which it is the innermost Baton frame.

| Workload, role | Threads | Classes |
| --- | --- | --- |
| `fleet`, ingest | Encoders 66, writer 11, BookKeeper client 8, compiler 6, HTTP 5 | `SliceTable` 15, `FieldNames` 6, `Decompressor` 6, `Compression` 5, `LedgerAppender` 4 |
| `fleet`, query | Flushes and other disk work 41, compiler 17, fork-join pool 9, BookKeeper client 8, network 8, queries 6 | `LocalDisk` 7, `Compression` 6, `IntegerListBuilder` 5, `BlockMerger` 4 |
| `fleet`, source bookie | Network 59, compiler 15, journal 15 | Network threads outside Baton 44, `JournalOutput` 9, `GuardedBookie` 6 |
| `fleet`, job | State 32, compiler 28, BookKeeper client 12, workers 12 | `JobState` 10, `RuleSet` 3, `StateMemory` 3 |
| `fleet`, controller | Network 22, fork-join pool 17, ZooKeeper's log 12, metadata 11 | `Json` 11, `LocalTree` 6, `Page` 5, `MemberStateFile` 5 |
| `incident`, query; only the surge's start | Disk work 27, compiler 22, queries 11, fork-join pool 11 | `LocalDisk` 5, `Compression` 3, `Json` 3 |
| `wide`, ingest | Encoders 76, BookKeeper client 8 | `SliceTable` 21, `ColumnBuilder` 8, `FieldNames` 8, `FieldState` 5 |
| `wide`, query | Disk work 58, compiler 9 | `BlockMerger` 17, `ByteReader` 8, `SliceTable` 6 |
