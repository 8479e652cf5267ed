# Query execution

All figures here are ours: CPU time of the one scan thread over 10 million events of the load generator, unless they say
wall time. The machine (AMD EPYC, 32 vCPUs) had a load average of 30 to 190 from other work, and repeats differ by 20% or more,
so only larger differences mean anything. [query-engine.md](query-engine.md) compares the result with other engines.

## Breakdowns over millions of groups

**Problem.** `fleet` groups by a random text field, and about one in six has thousands to millions of values. With one hash table per
node, the top 100 of 5,000 tenants with a p99 took 5.1 s of wall time, and that of 2 million users hit the 1 GiB limit. Nearly all of
that state, the sketches and time buckets of the losing groups, was built, sent and merged only to be dropped.

| Option | Verdict |
| --- | --- |
| Each node sends only its own top groups | Not built. A group that is second everywhere can be first overall, so it is a wrong answer by default. |
| Threshold algorithms, or pruning with a count-min sketch | Not built. They prune by the gap below the winners, and uniform user IDs or unique request IDs have none. |
| Spill to disk | Not built. It would compete with ingestion for the scarcest resource. |
| Count 58-bit group hashes, then aggregate only the winners over the same prefixes | Chosen. It is exact, and sends 8 bytes per group. |

| Top 100 by count, with p99 | One pass | Two passes |
| --- | --- | --- |
| 5,000 tenants | 5.1 s of wall time; 1.3 s without the count | 0.75 s |
| 2 million users | Refused; 10.0 s without the count | 1.1 s |
| 10 million request IDs | Not run | 2.1 s; 1.4 s after UUIDs were formatted a word at a time |

A query starts in one pass, and restarts in two once a worker holds 2 MiB and twice the limit in groups. Other orders still take one
pass. For those, keys are now looked up in batches of 128, so that cache misses overlap: the key table's top entries fell from 34% of the
profile to 6%, and the 2 million users from 10.0 s to 8.5 s. The rest is one object per group for percentiles (the same query ordered by a
sum takes 2.3 s). That is the slowest shape left; a columnar list of samples would fix it.

## Percentile sketches

A group keeps its first 256 values exactly, which keeps small groups small, and bins above that. We started with the DDSketch library.
Its dense store allocates every bin between the extremes, so one sentinel of 1e308 costs 512 KiB per group, enough for one row
group to exhaust a heap between two memory checks.

| Store | Alone, 600 groups, ns per value | p99 by service and minute, ms | p99 by 5,000 tenants, ms |
| --- | --- | --- | --- |
| DDSketch, dense | 30, 32 | 395, 405 | 2,047, 2,134 |
| DDSketch, paginated | 18, 20 | 361, 539 | 2,273, 3,544 |
| Plain arrays; paged by exponent in the queries (`LogHistogram`) | 4.1, 4.5 | 333, 356 | 1,546, 1,893 |

Each cell has two runs, and the three query variants ran at the same time. The first column
([experiments/percentile-stores](../experiments/percentile-stores)) made us expect a factor of two in queries, which was wrong: they gained
10 to 25%, because grouping and cache misses cost as much. We kept it for that and for its bounded size.

## The plain scan

| Change | Errors by service | One service by route | URL contains | Trace |
| --- | --- | --- | --- | --- |
| First version | 124 ms | 115 ms | 850 ms | 83 ms |
| Opening a block decompresses nothing; only selected values are unpacked; one substring search per dictionary | 103 | 84 | 556 | 34 |
| Dictionary entries are tested before the loop over rows, not lazily inside it | 82 | 57 | | 30 |

The three changes of the second row were not timed apart, but each of the last two columns depends on only one: the substring search, and
the opening. The first column does not use the third row's change, so its last step is noise. We had expected the loops over rows to dominate. In fact the 2%
of rows in unmerged blocks took a third of the time, and half of the query time of a `fleet` run.

## Hedging

Hedging after a fixed delay would run every large query twice, just when the cluster is busiest. So a coordinator that has waited 100 ms
probes the node, and hedges only if the probe is unanswered for 200 ms. The node is then tried last until a probe succeeds. In virtual time, a frozen node
delays a coordinator's first query by 300 ms and later ones not at all. A responsive but slow node is hedged after 1.5 s, for one query at a time.

## Bugs found

- Property tests: `contains`, `starts-with` and `ends-with` saw the double `1.0` as `1` and `-0.0` as `0`, unlike the export. Numbers were
  normalized for set membership before every test, the text tests included.
- Review: a coordinator held all nodes' partial results outside the query's memory limit.

## The gaps to ClickHouse

CPU ms of the scan thread, one run for each column, on a busy machine.

| Query | New row groups and readers | And the filter changes | And two passes for sums |
| --- | --- | --- | --- |
| Errors by service | 50 | 50 | |
| One service by route | 33 | 24 | |
| Trace by ID | 15 | 15 | |
| URL contains | 728 | 840 | |
| Top users by total duration | 2,005 | | 1,022 |

- **Row groups and readers.** Reading a dataset name decompressed the text that all medium dictionaries share; in a large group they are now uncompressed.
  A Bloom filter has pages of 2 KiB with their own checksums. Chunks are read into a buffer that stays in the cache, and narrow integers are unpacked four to a load.
  These were not timed apart; the earlier figures are in [query-engine.md](query-engine.md).
- **Filters** test whole runs of a dataset, mark ranges without a branch, and select rows from bit masks. Marking and selecting fell from 31% of the first query's profile to 8%,
  but the second run's machine was slower, so its time does not show that. A word-wise substring search took 18% of its query's profile, against about 20% before: no real gain.
- **Sums.** The first pass adds `ceil(256 * value)`, and zero for a negative value, which bounds each group's sum even if hashes collide. The second pass computes twice the limit of candidates exactly.
  If the last group of the answer does not exceed the best excluded bound, the query runs again in one pass. So sums of mostly negative or tiny values, and ties, are now slower than before.

Two gaps stay. The URL search spends 71% in zstd, on one small frame per batch; compressing them again in the merge would cost more than all queries do. One
service's query spends 39% reading whole column chunks for a fortieth of their rows. We estimated that checksummed pages would trade those bytes for as many system calls, and did not build them.

## Small queries

A probe query passed between threads about 15 times. Now the coordinator calls its own node directly, runs its callbacks on the calling thread, and merges partial results
under 8 KiB without the scheduler, and a scan continues in the task that planned it. Together, at 40 queries per second, wake-ups of the threads involved fell from 1,065 to 657 per second. Their CPU
fell only from 213 to 180 ms per second, on a slower machine: this code runs too rarely to be optimized or to stay in the cache.

## Scan threads

When query nodes shrank from four cores to three, half of the cores meant one scan thread instead of two, and the worst-window query p99 of `fleet` rose from 0.3–0.5 s to 0.7–1.2 s.
That thread was mostly under 20% busy, so we read it as the service time of the largest queries and not as queueing. Scans now get three quarters of the cores.
