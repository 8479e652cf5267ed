# Bugs in the jobs

| Found by | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| Simulation, seed 381 | An SLO counted 403 of 435 events. | A rule that was logged before the first tick became active with a covered time of 0. Nothing then bounded event times from below, and a writer clock that was months behind put events outside the period. | No horizon exists before the first tick. |
| Simulation, seed 622 | A trigger counted a burst but never fired. | Evaluation began at the first pass that saw the rule active. The API showed `active` earlier, and events in between were in no evaluated window. | An alert is evaluated from its creation on. |
| Review, then a test | One customer's rule halted every job node, again at each restart. | The API accepted an unpaired surrogate, which the CBOR encoder refuses. | It becomes U+FFFD, as in events. |
| Review, then a test | The same. | The value of an `exists` filter is ignored, so it was not validated. At 992 levels of nesting it passed the JSON parser, but exceeded the encoder's limit inside a log record. | The value is dropped. |
| Review | An alert could fire again at Alertmanager for an hour after its resolution. | A former evaluator's delayed request can arrive after its successor's. | The resolution is repeated a minute later. The alert can still fire for that minute. |
| Review after readers fell behind on separate machines, then a test | With reads delayed by 2 s, one rule change was logged 41 times, and commits likewise. | Each step acted on the node's copy of the state, and repeated its acked record until that copy had it. So a lagging follower caused more traffic. | A step ends only when its record has been read back. |

After these fixes, `JobSimulationTest` passed 100,000 seeds at commit 1f3d273 (`-Dsimulation.seeds=100000`).

## One environment's sketches could stop all jobs

Found by review; the sizes are computed, not measured. An environment could have 700 `COUNT_DISTINCT` triggers, each with 21
sketches of 16 KiB: 235 MB, where a batch holds 96 MiB. No snapshot would then be logged, so no log cluster could be retired. A
worker that caught up could likewise build a commit above that limit, and repeat it forever.

A lower quota alone would only raise the number of environments that it takes. So a record of any size is now logged in
fragments, and three bounds protect the heap: a sketch counts toward the quota at its real size, a worker stops reading at 1 MiB
of uncommitted results, and a delayed window keeps at most 60 more sketches. Windows also keep their buckets encoded. The state of
all environments together must
still fit one job node's heap.

We ran three environments at the quota on real processes, with job heaps of 1.5 GiB. The first version logged its 167 MB
snapshot, but ran out of memory in recovery, where it buffered, joined and unwrapped the fragments as separate copies. Now
they are decoded as a stream, and only by a node that is recovering. In one run, both job nodes were killed and recovered exact
counts from a 162 MB snapshot, and a switch and a retirement then completed.

## Percentiles and the outbox had no bound

Found by review; the totals are computed, and `StateLimitsTest` checks each bound. The quota took a histogram to be 4 KiB, but
values in all 4,094 pages make it 270 KB encoded and 2 MB decoded: 4 GB for 700 triggers. The outbox was bounded only per
channel, and the channels of deleted rules stayed for a day.

- A trigger's histogram is trimmed to 16 KiB after each addition, and counts that much toward the quota. The cost is 160
  percentile triggers in an environment, down from 700. Trimming to 4 KiB would have changed answers for ordinary latencies at
  high rates. Collapsing the lowest pages, as DDSketch does, would let a few huge outliers evict the real values.
- A window keeps 400 KiB of closed sketches, and skips the evaluations that would need more. With 60 delayed buckets, 160
  triggers could take 212 MB; now they take about 77 MB, the decoded open buckets included.
- An environment's outbox keeps its latest 32 MiB.

Trimming cannot happen when a bucket is closed, because taking a snapshot closes buckets on one node only.

## Workers' results had no bound on a node

Found by review, then reproduced on real processes: 160 percentile triggers in an environment of 96 partitions, one job node with
768 MiB of heap, and 1,200 batches of 257 values from 128 powers of two in 8 s. The node ran out of memory within 13 s.

Such a batch of 2 KB becomes 11 MB of decoded sketches and 1.3 MB of encoded ones, for each partition and second. A worker checked
its own limit only between reads, so one read of a backlog could also hold hundreds of seconds.

- Tallies are encoded at the end of each read, so only a running thread holds decoded ones.
- All workers of a node share `ResultBudget`, 48 MiB, until their commits count. A third is reserved for workers with small results.
- A worker stops between two records of a read, derives its checkpoint there, and reads the rest again later. Keeping the rest
  would take 1 MiB for each partition.

The same run then ended with exact counts after 132 s on a saturated machine, with about 120 MB of live heap. `WorkerMemoryTest` checks
the bound and the counts. Such a tenant still delays the rules of environments on its own partitions.

## A job node that fell behind did not recover

Found in `fleet` at 2 million events/s, on a machine that lost a third of its CPU to other guests. Collection took 27% of the job
node's CPU, job lag passed 30 s, and the log was trimmed past its copy of the state. It kept its partitions while it recovered.

We attribute the collector's share to the 50 ms pause target: G1 shrank the young generation, and promoted buffers and tallies.
Job nodes now have a target of 400 ms and the budget above, and the controller gives a node that is not ready no partitions while
another is ready. In a later run, on a machine without contention, collection took 2.7% and the live heap stayed at 160 MB.
The original conditions were not repeated.

## The system partition outran its reader

Found in `fleet` at 2 million events/s: job lag was 6 to 12.6 s for 45 s, while the job nodes were nearly idle. We first suspected
the new budget. But one node's copy of the state was 10 s stale, and took 18 s to catch up even without any data partition.

Ticks were about 400 KB, 2.1 MB/s in all. A reader has one read of 1 MiB in flight, which held one or two ticks, and that node's bookies
were congested. The node then made it worse by becoming ready at 10 s of staleness, and took its partitions back.

Records are now compressed with zstd, which `experiments/job-cost` measures as 0.87 MB/s instead of 2.12, for about 1% of a core.
A stale node is ready again only within 2.5 s of the log's end.
