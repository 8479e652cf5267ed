# Restarting an ingest node under load

## Problem

The independent check found that a restarted node, while ready, took 5 to 8 s to ack small requests.
The 4.5 s timeout had not counted that time. We reproduced it with `fleet` and TLS at 70,000 to 80,000
events/s on a node with two cores, probing five times a second on new connections. The figures are
ours: the slowest probe after each restart, in seconds. Rows come from different runs on a busy machine.

| Change | Slowest probe |
| --- | --- |
| None | 2.9 |
| A: encode sample requests for 2 s before being ready, and raise `maxMessagesPerRead` of the listener | 4.4 |
| B: less inlining, which halves the optimizing compiler's CPU | 2.0, 1.4, 3.5 |
| A and B, alternating with the previous row | 1.8, 2.1, 2.5 |

We had assumed that interpreted decoders were the cause, but they cost under 1 s of CPU in all. The
probes also finished all at once, which a backlog of work would not do. Timing each step showed that
requests on open connections took 50 ms, while handshakes took 4 s.

## Cause

Netty 4.2's epoll transport accepts one connection per turn of its loop, whatever `maxMessagesPerRead`
is, unless `respectMaybeMoreData` is off. A busy thread makes about 70 turns a second, and over 300 clients
were reconnecting. `/readyz` kept answering on its open connection. `ListenerTest` now checks this.

With probes that make a handshake and three requests, and without B:

| | Slowest probe |
| --- | --- |
| One accept per turn, with the warm-up | 4.4, 4.1, 3.2, 4.2, 2.7 |
| All accepted in one turn, with the warm-up | 2.1, 1.8, 1.7 |
| All accepted in one turn | 2.2, 2.1, 2.3, 2.3 |

We kept that fix and B, and removed the warm-up: 0.4 s did not justify 2 s at every start and a
generator of sample requests in the product.

Time before the HTTP thread reads a request is still outside the timeout. A node whose HTTP threads
are saturated answers `/readyz` late as well, so load balancers need a timeout on that check.
The repeated independent check, with six zone restarts on c234c67, found no such hold.
