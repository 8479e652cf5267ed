# Reading one partition faster than it is written

## Problem

A reader had one read of 1 MiB in flight. On separate, loaded machines, replicas fell behind at about 85,000 events/s
on one partition. That is 10 MB/s, or one read every 100 ms.

## Options

Only the third was built.

1. **Larger reads.** A bookie's reply is limited to 4 MiB, and every reader would need that memory.
2. **Start the next read when a reply arrives.** This hides the consumer's work, but not the round trip.
3. **Concurrent offset ranges.** `ReadPipeline` estimates how many offsets hold 2 MiB, and requests up to eight such ranges.
   Each reserves 4 MiB of a pool of 2% of the heap. A reader with a short tail, or without a reservation, reads as before.

A range is a guess, so its failure proves nothing: only a read up to the confirmed end may report a mismatch. Reaching a range's
end must not mark the reader as being at the tail either, or bookies would read old entries on their network threads.

Kafka still has one read in flight per partition. A process has one consumer, whose fetches ignore the end of a range.

## Measurements

`baton bench --workload uniform --no-switch` on a cluster with one partition, with and without the pipeline.
Cells are each run's worst-window p99 from ack to queryable, in ms. Runs lasted 15 to 25 s after 8 to 10 s of warm-up.

| Network | Offered events/s | One read | Pipeline |
| --- | --- | --- | --- |
| Loopback, 32 idle vCPUs | 400,000 | 342, 207, 204 | 215, 209, 215 |
| | 800,000 (701,000 to 802,000 acked) | 524, 206, 214 | 228, 240, 224 |
| [42 cores](workloads.md), 3 ms round trip | 200,000 | 231 | 545, 324 |
| | 400,000 (273,000 to 375,000 acked) | 528 | 481, 532 |
| | 600,000 (325,000 to 414,000 acked) | 532 | 500, 565 |
| | 800,000 (398,000 and 429,000 acked) | 1,139 | 1,044; one run was ended early |
| The same, 50 ms added at query nodes | 100,000 | 5,407, 4,555, 4,817 | 453, 403, 430 |
| | 300,000 | No run finished in its time limit | 840, 745, 733 |

We expected a difference on loopback, and there is none: the limit was latency alone. With 50 ms added, one read at a time
could not carry 100,000 events/s; writers refused about 8,000 attempts, and all three runs broke the 5 s bound. All six runs with the
pipeline were verified without a refusal. We did not search for its peak under that delay.

On separate machines, the write path saturated first, with either reader. Offered 400,000 events/s or more, every run missed the ack gate by seconds,
and all but one broke the 5 s bound. So 400,000 with every gate is shown only on one machine. The writer's machine sends
three copies, about 150 MB/s, through a tunnel; we suspect that, and did not confirm it.

The simulated log cluster cuts replies short and skips offsets, which makes readers use ranges. 10,000 seeds of `LogSimulationTest` passed, and it
fails if a reader skips the rest of a range.
