# Threads of an ingest node

## Problem

An ingest node took 11 to 12 µs per event in `uniform`, while decoding alone takes under 4. Its
threads were scheduled 5,700 times a second for 670 requests. The tables below imply 50 to 90 µs for
each wake-up on our virtual machines: the interrupt to a halted core, the switch, and cold caches.
All figures are ours, in CPU µs per event, from the kernel's per-thread counters.

## Changes

1. The writers run on the RPC thread, instead of exchanging each batch and ack with it. Clients get
   threads of their own.
2. `FairQueue` wakes a second encoder only when the first has about 5 ms of work.
3. Under load, a network thread sleeps until its next interval, instead of waiting on its sockets
   (`WakeUpLimiter`). Messages then travel through all threads in batches.

Three nodes of one cluster ran the last three rows side by side, at 67,000 events/s each and with
two HTTP threads (one run). The first row is from the run before, whose bodies had a lower gzip
level, which accounts for a few tenths. Changes 1 and 2 were not measured apart, but they affect
different columns.

| | HTTP and RPC interval, ms | Encoders | Network and writers | Their wake-ups/s | Whole node |
| --- | --- | --- | --- | --- | --- |
| Before, two nodes | | 5.5, 5.8 | 3.8, 4.1 | 4,700 | 11.1, 12.3 |
| 1 and 2 | | 4.8 | 2.9 | 2,900 | 9.9 |
| and 3 | 4, 2 | 4.3 | 2.5 | 1,500 | 9.3 |
| and 3 | 10, 5 | 4.0 | 1.8 | 610 | 8.2 |

We chose 8 and 3 ms. An ack waits for up to six intervals, so longer ones would use up the ack gate.
`experiments/ingest-threads` removes changes 2 and 3. Alternating runs at 300,000 events/s on an idle
32-core machine, at 49166d6:

| | Ingest role | Ack p50, ms | Ack p99, ms |
| --- | --- | --- | --- |
| Immediate | 9.3, 8.9, 8.7 | 28, 28, 28 | 51, 50, 50 |
| Batched | 7.0, 7.0, 7.1 | 40, 40, 39 | 65, 65, 65 |

The gain is smaller where cores seldom halt. In `fleet` with TLS, at 80,000 events/s on two cores,
change 3 took a node from 9.9 to 9.3 (one run, side by side).

## What did not help

- **Suspending the limit** for 3 s when 16 sleeps in a row found at most one ready socket. We had
  blamed the limit for a sequential client's 16 ms, but it stayed at 15.7: the time was in group
  commit. An upload of 11 MB gained 11 to 17 ms. The rule also triggered under an even load, and doubled
  the wake-ups of the RPC thread and the encoders. It was active in the "Batched" row above.
- **One HTTP thread per four cores** saves about 0.1 µs in `uniform` and nothing in `fleet`. We kept
  one per two: a backlog in front of these threads is seen by neither timeouts nor admission.
- **Pinning the encoder to a core.** Sleeping 5 ms between bursts of 800 events raises the isolated
  cost from 2.7 to 3.3 µs; pinned, it was 3.6. The host's other work evidently cools the core too.

We did not build encoding on the network threads. With batching it would save about 200 wake-ups a
second, an estimated 0.1 to 0.2 µs, and it would bypass the fair queue.

## What remains

`uniform` at 100,000 events/s per node took 6.5 to 6.7 µs at 5f3c610, on a busy machine. Our aim was 5.

| Part | µs | Limited by |
| --- | --- | --- |
| Parse and transpose | 1.9 | See [ingest-decoding.md](ingest-decoding.md) |
| Inflate; hash | 0.85; 0.2 | libdeflate; XXH3 in Java |
| Encode the block | 0.85 | zstd takes 0.5 |
| HTTP | 1.0 | The kernel takes almost half |
| Forwarding and writers | 0.8 | The kernel takes a third |
| JIT compilers | 0.5 | Falls as the node warms up |
| BookKeeper client | 0.25 | |

The writers' thread bounds one process. With its RPC work it took 1.0 µs per event in `fleet` on
loopback, and 2.1 on machines whose network runs on their own cores. One node with 8 cores' worth of threads
took 1.1 to 1.2 million `uniform` events/s from clients, while writing a third of them.

## A wrong suspect under overload

With one slow writer node, the HTTP threads of all ingest nodes rose to a full core each. We suspected
scans over held requests or HTTP/2 streams, but a milder reproduction spent 20% of those threads on opening and closing
connections, and under 4% on HTTP/2 bookkeeping. Held requests had filled the load generator's connection pool. Its timeout also ran while a
request waited for a connection, so requests expired just after being sent, and each closed its connection.
