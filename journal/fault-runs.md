# Fault runs on separate machines

A tester who had written none of the system ran these histories. The tester later wrote the fixes in
`metadata` and `node` that [bugs-fault-runs.md](bugs-fault-runs.md) describes, but nothing of the checker.

## What is promised

| Promise | Checked by |
| --- | --- |
| 1. An acked event is fsynced in two zones, and is in query results exactly once | Both replicas' exports against the acks; power loss |
| 2. Acceptance order without gaps, across epochs; batches are whole | The exports against send and ack times |
| 3. A query covers a prefix; an ack is queryable within 10 s, or 60 s during a switch | Every recorded answer against the exports |
| 4. Ingest stalls for at most 5 s, with retryable errors only | A probe on every partition |
| 5. Consumers process each event once | Both jobs' counts, the audit, and a `baton consume` file |
| The time bounds hold with one zone killed, frozen or cut off; worse faults cost only time | The faults below |
| A resend is stored once, through any node and across epochs | One resend per 20 probes |
| A node with an empty or old disk catches up; a full disk needs no operator | Disk faults |
| A switch and a rolling restart refuse nothing | Rolling restart |
| Targets: a stall of 3 s for a zone, and 500 ms for one log server | The stalls below |

## Method

Nodes were installed by `docs/deployment.md` without systemd: user `baton`, the generated
configuration, and each unit's command and JVM options. The package's files were copied, not unpacked
from the archive. `systemd-analyze verify` reported only that the program was not installed on the
machine that checked the unit. No unit was run by systemd.

Every run had 256 partitions, TLS, 20 s of log retention, new seeds, and `baton load` (100 skewed
environments). Switches ran back and forth in waves of 4, about 40 s each. `baton verify` sent a batch
to each partition every 400 ms (1 s in runs 3, 8 and 12), so a stall may be that much longer than
reported. It reports none under 500 ms. Identity and order are checked for the probes' events; the
load's events are covered only by the audit's checksums and the consumer's dense sequences.

The machines were virtual, with 4 GiB per core and tunnels that use their own CPU. Each layout had one
more machine of 8 cores for the clients.

| Layout | Machines in each of three zones |
| --- | --- |
| A | 7 of 2 cores: controller and job, blue, green, 2 ingest, 2 query |
| B | 4 of 4 cores: one for all other roles, three for a third of the 200 ingest processes |
| B2 | 4 of 4 cores and 3 of 2: controller; log, query and job; 16 cores for a third of the 200 |
| C | 4 of 4 cores, with the nodes of A |
| W | 1 of 4 cores: controller and job. 6 of 8 cores: blue, green and query; five for a third of the 200 ingest processes, each sized for 2 cores |
| W45 | As W, with the ingest processes on C1 and confined to 3 cores of each machine |
| N | The machines of W with the nodes of A, each confined to 2 cores |
| S | 4 of 2 cores: controller and job, blue and green, ingest, query |

## First runs

No run lost, duplicated or reordered an event, or gave a wrong answer. "Zone" is the one with the
ZooKeeper leader unless stated. Figures are the longest ack stall of each fault, in seconds.

| Run | Commit, layout, events/s | Faults and stalls | Verdict |
| --- | --- | --- | --- |
| 1 | 4b137cf, A, 20,000 | Rolling restart, which outlasted the history after 14 of 24 nodes: 0.9, no refusal | Pass |
| 2 | 021221d, A, 20,000 | Zone frozen: 2.7 (its controller was probably missed), 7.7, 6.3, 6.4. Killed: 3.7, 2.4, 1.9, 2.0 | **Promise 4** |
| 3 | 4b137cf, B, 10,000 | Collapse before any fault: 135 | **Promise 4**; abandoned unchecked |
| 4 | 1b0fd41, C, 15,000 | Zone frozen: 3.8, 3.0, 2.6. Killed: 1.3. Under 0.5: a frozen log server; killed, old, empty and full disks of controller, log servers and query node; clocks an hour off in both directions | Pass |
| 5 | 1b0fd41 and one fix, A, 20,000 | Zone frozen: 6.6, 4.4. Killed: 2.5, 2.0 | **Promise 4**; abandoned unchecked |
| 6 | ef66fd0, A, 20,000 | Zone frozen: 3.8, 3.8, 3.8. Killed: 1.9, 1.7 | Pass |
| 7 | 69da91f, controllers on C1, A, 15,000 | Zone frozen: 3.4, 2.8. Cut: 2.6. Outbound only: 2.2. Inbound only: 2.4. Between two zones only: 1.5. 50 ms and 10% loss on an ingest node: 0.6. Disks of 20 operations/s under a log server, a query node and a following controller: under 0.5 | Pass, but 11 s to become queryable |
| 8 | 69da91f, controllers on C1, B, 5,000 | Cold start under load: 98. Writer frozen for 40 s: 3.6 on its return. Writer frozen for 135 s: 1.0. Log restarts that the tester overlapped by mistake: 21. Zone frozen: 9.0 | **Promise 4** |
| 9 | 19823e3, A, 15,000 | Other zones cut: 1.8, 1.6. Zone cut for 40 s: 4.9 (see below). 60 ms and 3% loss between zones, and power loss on a log server: under 0.5. Power loss on the zone: 2.7. On all nodes: no recovery without an operator | **Promise 3**, and the outage |
| 10 | 19823e3, C with Kafka as blue, 15,000 | Cuts and a freeze: up to 16.6 (see below). 60 ms and 3% loss: 2.2. Power loss on a broker: 2.6. On the zone: 3.0. On all nodes: as run 9 | **Promises 3 and 4**, and the outage |
| 11 | 16a6b24, S, 10,000 | Zone cut for 4 to 40 s: 2.9 (no switch), 2.0, 2.2, 2.1. Outbound only: 2.1. Inbound only: 3.3. Power loss on a controller, and a slow log disk: under 0.5 | Pass; queryable within 6.4 s |
| 12 | 16a6b24, B2, 5,000 after a 70 s ramp | Start of the probes: 7.2. Writer frozen for 40 s: 1.0. Writer frozen for 190 s, through four switches and a restart of all six log servers: 3.0. Those restarts: 2.1. Zone frozen: 10.0 | **Promise 4**, not fixed |
| 13 | 86a7af0, A, 15,000 | An ingest node frozen: 1.4; killed: 1.5. Under 0.5: each other role frozen and killed, the consumer killed, power loss on a log server. Power loss on the zone: 2.7. On all nodes: 27, with no operator | Pass, the outage's time bounds excepted |
| 14 | 86a7af0, C, 15,000 | Under 0.5: the disk and clock faults of run 4, power loss on two query nodes. Power loss on another zone: 1.4. On all nodes: 97 (see below) | **A deadlock**; safety passed after that node's restart |

In run 14 the tester had restored the old disks without an fsync, so the power loss emptied files in
them. The log servers and the query node recovered by themselves. The controller exited until
its disk was emptied; `docs/deployment.md` now says so.

Standbys took over from both frozen writers, whose appends failed on their return. We did not check
that the second writer's segments had been deleted, although the retention had passed nine times over.

In runs 9 and 10, one machine stayed unreachable from one zone for minutes after a cut had ended. In
run 10 that affected both of its processes, so the test network is the likely cause, and the next
faults were double faults. Later runs also record which machines can open TCP connections to each other.

## The check of cd1d6c6

Two histories of 9 minutes ran at 12,000 events/s, each with 888,000 probe events and 99,000 answers.

| Fault | Run 15: layout A, 9 switches | Run 16: layout C, 14 switches |
| --- | --- | --- |
| Rolling restart of all 24 nodes | | 0.6; the load saw no refusal, and resent 17 unanswered requests |
| Zone frozen | 3.3, 2.6, 2.9, 3.5 (between two switches), 3.9 | 2.3 |
| Zone killed | 1.8, 1.5, 1.5, 1.5, 1.4 | 1.4 |
| Zone cut off | 3.3, 1.8, 2.9, 2.3 | 2.0, 1.7, 1.4 |
| Zone cut off in one direction | 2.4 | 1.5, 3.3 |
| A zone without the leader cut off | 1.4 (one direction) | 1.2 |
| Power loss on all nodes | 25 | 29 |

Every promise held. `baton verify` itself reported failure in both runs, because it applies the time bounds
during the total power loss too. It listed no other violation. Before that, the longest stall was 3.9 s
and every sampled ack was queryable within 6.5 s. Five of the 22 faults of the leader's zone missed the 3 s target.

A few samples of job lag lasted as long as each freeze. A frozen query node alone causes that, and a
frozen job node does not, so the probe probably waits for the frozen node's answer.

## Finding the stall with 200 ingest processes

These runs were made by the author of the fixes; [final-check.md](final-check.md) has the independent check. All but run 21 had
debug logging, and the profiler was attached to six processes during the first fault of runs 17, 18, 20 and 22.

| Run | Commit, layout, events/s | Faults and stalls | Verdict |
| --- | --- | --- | --- |
| 17 | 465dddc, W, 10,000 | Zone frozen: 4.3, 3.4 | Pass |
| 18 | ae3e13f with the gateway and bounded lookups, W, 10,000 | Zone frozen: 3.3, 2.5 | Pass |
| 19 | The same, N, 12,000 | Zone frozen: 2.1, 3.1, 1.6. Killed: 1.5 | Pass |
| 20 | 3ac1ae7, W45, 5,000 | Start of the probes: 0.6. Zone frozen: 6.0, 4.9 | **Promise 4** |
| 21 | d757921, W, 10,000 | Start: 0.7. Writer frozen for 15 s: 1.2. Writer frozen for 176 s: 1.0. Restarts of all log servers, and both writers' return: under 0.5 | Pass |
| 22 | b4f7246, W45, 5,000 | Start: 1.0. Zone frozen: 2.4, 3.1 | **Failed**; see below |

Run 22 kept the time bounds, but `baton verify` reported a failure, and we released the machines before reading its violations.
That commit had a known bug that corrupted strings in replicas, and was the first whose probes carried strings. We assume that
was the cause, but cannot show it. Run 23 repeated it after that bug's fix.

## 200 ingest processes after the fixes

These runs used new machines, and TCP's cubic instead of the machines' default, BBR. Run 23 had debug logging.

| Fault | Run 23: 231bf93, W45, 5,000 events/s | Run 24: 0f305a4, W, 10,000 | Run 25: ba18947, W, 10,000 |
| --- | --- | --- | --- |
| Start of the probes, with no ramp | 0.7 | 0.6 | Under 0.5 |
| Writer frozen for 15 s, across the seal | | 0.9 | 1.1 |
| Writer frozen until its segments were deleted | | 1.1 (for 123 s) | 1.3 (for 76 s) |
| Restart of all log servers meanwhile, and both writers' return | | Under 0.5 | Under 0.5 |
| Zone frozen | 2.5, 2.5 | 2.0, 1.9, 2.6, 2.5 | 2.0, 2.0, 2.8, 1.5 |
| Zone killed | | 1.4, 1.3, 1.3 | 1.3, 1.7 |
| That zone's restart | | 1.7, 1.1, 1.0 | 1.1, 1.1 |
| Switches started; probe events | 4; 221,000 | 12; 798,000 | 8; 525,000 |
| Verdict | Pass | Pass | Pass |

A separate client read the frozen writers' routes, ledger metadata and each bookie every second. In run 25, the second writer's
two segments were sealed after 1 s, and gone from the route, the metadata and all three bookies after 24 s. The restarts began
at 40 s. A restarted bookie served the deleted entries again for a few seconds, until it had collected them. Both of the
writer's appends were refused as fenced on its return. The seals were takeovers; no writer was frozen at its own marker.

## Not run

- With 200 ingest processes: ecbbfee (the last fix to the grace period), network cuts, power loss, Kafka, full deduplication windows, and more than 10,000 events/s.
- [final-check.md](final-check.md) lists what the independent check covers with fewer nodes.
