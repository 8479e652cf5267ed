# Group commit

## Problem

A partition of the fleet workload gets about 80 batches/s, so grouping within a partition (at most one append per 20 ms) only
halves the number of appends. Each one still wakes several threads on the writer and on three bookies, and most get an fsync
of their own.

## Changes

Both were measured on a busy 32-core machine, with 256 partitions, three ingest nodes and three bookies, and without the
optimizing compiler.

**Bursts.** A node issues the due appends of all its partitions together, at most once per 10 ms, and at once if it has been
quiet. `experiments/writer-stalls`, 2,560 appends/s of 1 KB, three alternating runs:

| | Ingest cores | Bookie cores | Ack p50, ms |
| --- | --- | --- | --- |
| Each append at once | 2.57, 2.86, 2.10 | 2.34, 2.59, 1.95 | 3, 4, 6 |
| Bursts | 1.50, 1.17, 1.25 | 1.22, 1.07, 1.04 | 11, 12, 11 |

This halves the fixed cost of an append, and adds 7 ms against a gate of 250 ms. The cost per byte is unchanged.

**Aligned heartbeats.** Idle partitions appended one second after their last record, and so drifted apart. They now append on
whole seconds of the node's clock, in one burst. An idle cluster's ingest nodes went from 0.43 to 0.26 cores, and its log
servers from 0.55 to 0.25 (one run each).

## Bursts that follow the load

With a burst every 10 ms, and at most one append per partition in 20 ms, the log path still cost by the operation and not by the byte. A fixed 40 ms
would have slowed every client that awaits its ack. Now a burst waits until no batch has arrived for 10 ms, and at most 40 ms. A node on which no two
batches have overlapped for 40 ms does not wait at all. The limit per partition is gone.

`uniform` at 200,000 events/s on 11 reserved cores, one run each:

| Change | Bookies, µs/event | Client threads of three ingest nodes, ms/s | Their wake-ups/s | Ack p50, ms |
| --- | --- | --- | --- | --- |
| Before | 4.4 | 243 | 2,736 | 35 |
| Bursts wait for a gap | 3.4 | 112 | 1,079 | 40 |
| BookKeeper's worker runs on its one network thread | 3.8 | 76 | 346 | 42 |

`experiments/group-commit`, acks/s through one node, one run each. The second row also has the ingest node's batched wake-ups.

| Clients | 1 | 2 | 8 | 64 |
| --- | --- | --- | --- | --- |
| Before | 50 | 98 | 392 | 2,385 |
| After | 124 to 152 | 141 | 372 | 1,543 |

The last column is the price: the requests of 64 clients do not leave a gap of 10 ms early enough. A shorter gap would end every burst between two
wake-ups of the HTTP threads, which are 8 ms apart under load.
