# Isolating tenants on query nodes

## The problem

In 0.1.0 one legal query, or 300 concurrent ones, ended both replicas with `OutOfMemoryError`, and 150 slow ones delayed another tenant's `COUNT` of one event by 16 s.
Memory was estimated after it was allocated, and the scheduler ranked queries, not environments.

## Design

- **Memory.** Each structure tells a meter before it grows. A reply above 32 KiB stays reserved on its node until the coordinator has reserved space and pulled it.
- **Shares.** An environment may hold a multiple of what is still free, as in a switch's shared buffer. Cancelling the largest holder's queries would use the pool better, but the newcomer would have to wait for them.
- **CPU.** The environment with the fewest threads, and then the least time, runs next. A step is one block, and cannot be preempted. Slicing blocks by rows would decode each dictionary many times,
  and would not bound a regular expression on one large value. So two spare threads serve other environments while a step overruns, and the kernel preempts. Cancellation is checked before each column read.

## Measurements

`experiments/query-load`: the whole cluster and both tenants on 8 cores, 3 GiB query heaps, 2 million events. Each column is one run of 15 s per load. Cells are the small query's p99 in ms; the target is 250.
All its 750 queries per cell succeeded, and no node ran out of memory.

| Heavy load | 1. The design | 2. Shared sample arrays | 3. Serial collector, 3 cores a node | 4. Deployed collector options | 5. Those as the local default | 6. The same, with an HTTP client per tenant |
| --- | --- | --- | --- | --- | --- | --- |
| None | 15 | 23 | 11 | 19 | 28 | 45 |
| 150 clients, 100 `contains` filters | 590 | 740 | 92 | 324 | 285 | 263 |
| 300 clients, `P99` by ID | 2,613 | 1,708 | 45 | 167 | 199 | 192 |
| 1 client, 30 `COUNT_DISTINCT` by ID | 1,056 | 307 | 187 | 61 | 39 | 50 |
| 150 clients, a large regular expression | 142 | 76 | 42 | 109 | 105 | 71 |
| 160 triggers, batches of 500,000 events | 174 | 156 | 115 | 289 | 99 | 104 |
| 800 SLOs | 8 | 9 | 50 | 9 | 5 | 20 |

We expected fair scheduling to suffice. It did not, because garbage collections stop every tenant:

- Each group had two or more objects. Its first 16 samples now go into shared arrays (2).
- Local nodes started with half their heap, and a young generation fixed at 40% of it. Collections that grew the heap took up to 720 ms with 36 MiB live, and those that copied queries' state up to 1.4 s.
  A fixed heap with a pause target, as deployed nodes have, removed both (4, 5). This may give back some of the collector's gain in [fixed-costs.md](fixed-costs.md); we did not measure that.
- Run 3 was meant to test G1 with fewer threads, but the launcher selects the serial collector for 3 cores. In the other runs, 18 scan threads compete for the 8 cores.

## What is left

- The `contains` load misses the target on the default local cluster. In runs 5 and 6, the slowest probe came when all 150 clients connected or reconnected at once. We did not find which resource that burst exhausts.
- Hundreds of concurrent large queries of one environment compete for its memory share, and in these runs none of them completed.
- A block of more than 32,768 events or 16 MiB takes turns in a small allowance. One that needs more than 40% of it can wait for another tenant's whole step.
