# The baseline

The tag `baseline` is commit 688cca8d02b2eea9330657b9c41dedef98afbb4a. It is the first on which we saw all of
`bin/test` pass, in 16 minutes on 32 cores, and it has the changes that fit the demo to 2 cores. The
parts were built side by side, so it already contains most of the speed work. That work's gains are in
[fleet.md](fleet.md), [group-commit.md](group-commit.md), [block-format.md](block-format.md) and
[query-execution.md](query-execution.md).

| `baton bench` at the baseline | CPU, µs per event | Gunzip, µs | Ack p99, ms | Longest ack, ms | Verified |
| --- | --- | --- | --- | --- | --- |
| `uniform`, 300,000 events/s, 32 vCPUs on a contended host | 33.6, 30.1, 27.0 | 2.6, 1.9, 2.2 | 266, 145, 293 | 504, 279, 627 | 3 of 3 |
| `fleet`, 280,000 events/s, 39 server cores, TLS | 35.8, 36.4, 36.4 | 2.2, 2.1, 3.4 | 112, 96, 598 | 721, 532, 10,224 | 2 of 3 |

No run refused a batch. The third `fleet` run lost nothing but broke the 5 s bound. Its probes waited at
most 297 ms, and the host took 2.2 cores from one generator machine, so we suspect that machine.

## The host matters more than these commits

We had first chosen 26f342c, which does the main job but had a racy unit test, and failed the demo on 2 cores.
Three alternating series of `uniform`, each on another host, in µs per event:

| Host | Earlier commit | Later commit |
| --- | --- | --- |
| First | 26f342c: 24.8, 21.8, 21.7 | ef41ae5: 21.9, 21.9, 21.5 |
| Second | 26f342c: 25.3, 22.5, 22.2 | 92be7f6: 22.1, 23.3, 22.8 |
| Third; its vCPUs waited 95 to 511 s per run | `baseline`: 33.6, 30.1, 27.0 | 005247a: 29.3, 28.4, 28.0 |

No series shows a gain. At 70,000 events/s the cluster uses 3.8 cores, and at 300,000 about 7. So about
3 cores do not depend on the rate. We suspect compilation in 17 young JVMs, wake-ups and the probes, but
have not profiled that.

[fixed-costs.md](fixed-costs.md) has the later profile, and `docs/performance.md` compares today's code with the baseline.
