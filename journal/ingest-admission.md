# Admission at ingest

Several stock clients drop a batch on any refusal, so a node has to hold requests through a takeover.
It also has to survive any request, and one environment's burst, in bounded memory. Three resources can
run out, and each got its own mechanism. The figures are ours, from `experiments/ingest-overload` on a
busy 32-core machine.

**Memory.** An environment's requests may hold as much as is still free (`RequestMemoryPool`). A fixed quota
would have to be tiny for 30,000 environments and yet admit one 64 MiB request. Memory is charged as
bytes arrive, not by `Content-Length`, so a slow client holds little.

**CPU.** Decoding on the network threads would save a thread wake-up, about 3% of a node's CPU in the
profile of a fleet run. We did not build it: heartbeats then shared those threads, so an overload would cause
takeovers. Encoder threads take requests from a `FairQueue`.

- The first queue charged by body size. A few kilobytes of zstd can take half a second to refuse, so
  one environment could have had hundreds of such turns for each of another's. It now charges measured
  time.
- Two lanes bound the decoders' memory: a thread per core for bodies up to 2 MiB, and one per 900 MiB of
  heap for the rest.
- With one encoder thread and 512 MiB of heap, 6,000 connections offered four times what the node took.
  The heavy environment got 130,000 events/s and 429 for the rest, in 4 ms at the median. The light one
  had no refusal, p50 23 ms and p99 290 ms, against 15 and 48 ms before the burst (one run).

**The log.** We assumed that CPU always runs out first. With slow log servers it did not: the heavy
environment's backlog sat in the writers' queues, which are first in, first out. `AppendWindows` now
keeps all but 1 MiB per environment and partition on the entry node. Three alternating runs each:

| Bottleneck | Window | Light p50, ms | Light p99, ms | Heavy events acked, millions |
| --- | --- | --- | --- | --- |
| Log servers on one busy CPU | None | 501, 303, 390 | 1,503, 1,516, 1,100 | 1.7, 2.2, 2.4 |
| | 1 MiB | 110, 108, 108 | 336, 197, 490 | 2.2, 2.5, 2.1 |
| The node's 8 encoder threads | None | 85, 57, 68 | 478, 187, 233 | 3.8, 4.3, 2.5 |
| | 1 MiB | 62, 57, 57 | 199, 153, 363 | 3.8, 4.6, 3.1 |

The window is per entry node. An environment that floods one partition through 32 or more nodes still
fills that writer's queue, and delays the partition's other environments.
