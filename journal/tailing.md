# How readers learn of new records

## Problem

Each partition has about four readers. They need new records well within 2 s, and a proof that they are fresh: an empty read
proves nothing, because a fenced segment or a cut-off server looks idle.

## Options

1. **Long-poll the log.** The bookie answers when the next entry is confirmed. The writer must publish its confirmed end
   separately (every 20 ms here), and entries come one per request.
2. **Ask the writer.** A process asks each writer node every 100 ms, in one call for all its partitions there, and then reads
   each partition's new entries in one request.

`experiments/tailing` has both on stock bookies: 64 ledgers, 40 appends/s of 2 KB each, four readers per ledger. Three runs
each, on a 32-core machine with a load average of 80 to 180, so only large differences mean anything. The second option reads
the writer's end from memory there, which leaves out ten calls per second for each pair of nodes.

| Mode | Busy cores, servers and clients | Delay p50, ms | Delay p99, ms |
| --- | --- | --- | --- |
| No readers | 1.39, 1.47, 1.51 | | |
| Long poll | 2.78, 4.89, 2.32 | 302, 23, 286 | 997, 989, 1,085 |
| Ask the writer | 1.54, 2.24, 2.35 | 56, 61, 58 | 108, 130, 121 |

We expected long polls to trade CPU for a shorter delay. One run did: 23 ms, for 3.4 cores of reading against at most 0.9. In
all three, some polls took their whole timeout of 1 s, and in two so many did that the reads batched by accident. We did not
find out why.

## Choice

Readers ask the writer. The same reply gives freshness without synchronized clocks: the age of the last confirmed append's
start, subtracted from the time at which the reader sent its request. It also has the sequence and checksum, so a reader
skips heartbeats and snapshots without reading them, and an idle partition costs the log servers no reads. The call is a plain
poll: with dozens of partitions on a node, a long poll would return at once anyway. While a writer is silent, readers ask the
log for its confirmed end once a second, and gain no freshness.

## Catch-up

| Version | Result |
| --- | --- |
| 64 MiB/s per core, 25 reads of 2 MiB in flight | Blamed when job nodes never recovered at 1.5 million events/s. That guess was wrong: the cause was a buffer leak in the BookKeeper reads. But a fixed rate can fall below the arrival rate, so it went |
| No rate, 8 reads of 1 MiB | Too few against a saturated bookie at 2 million events/s: nearly idle job nodes fell 60 s behind |
| 8 reads reserved, plus what the tail leaves of 48; a reader counts as catching up from 15 s of lag | Current |

## The poll interval

Polling every 200 ms instead of 100 halves the polls and the reads. In `uniform` at 200,000 events/s, the log threads of three query nodes went from
92 to 72 ms of CPU a second, and those of two job nodes from 86 to 77. Ack-to-queryable p99 rose from 122 to 206 ms, against a gate of 2 s (one run each).

## Spreading a backlog over the copies

In `fleet`, a job node read slightly too slowly for 25 s, with megabytes queued on its connections to two busy local bookies. Bookies were ranked by
past latency alone, so all reads went to one copy until their replies showed the queue, and then all went to the next. `ReadLoad` now multiplies a
bookie's mean time per queued read by the reads in flight there, and another zone must save 120 ms instead of 60. A unit test shows the spreading;
we did not measure its gain on separate machines by itself.

The partition that had lagged was the jobs' system partition: at over 2 MB/s, one read of 1 MiB falls behind once it takes about 0.3 s. Its readers
now ask for 4 MiB.
