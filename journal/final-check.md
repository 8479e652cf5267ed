# The independent check of the promises

The checker is a model that wrote none of the servers and none of their fixes. It wrote
[`testing/independent-check`](../testing/independent-check/README.md) from the API documentation, after reading
`baton verify` for gaps, and changed only `verify` in the product. All figures are our own.

**The check passed on commit ecbbfee**; see [the results](#the-final-check-ecbbfee).

## What is promised, and what checks it

| Promise | Source | `baton verify` | Second checker |
| --- | --- | --- | --- |
| An acked event is fsynced in two zones | Promise 1 | By power loss only | By power loss only |
| It is stored exactly once, also after an abort or a rollback | Promise 1 | Yes | Yes |
| Its fields, types and time are unchanged | API | Fields, since this check | Yes |
| It is at or before its `Baton-Position` | API | Yes | Yes |
| A resend is stored once, through any node and epoch, for 15 minutes | API | Key and time; 10 minutes | Also span IDs; as long as the history |
| A reused key with another body, or an equal body without identity, is a new batch | API | No | Yes |
| Nothing of a request that got a 400 is stored | API | No | Yes |
| Acceptance order without gaps; whole batches | Promise 2 | Yes | Yes |
| Two identical replicas, in different zones | Replicas | Not the zones | Yes |
| An answer is that of the prefix in its `coverage`; `min_positions` and `min_coverage` are obeyed | Promise 3, API | Yes | Yes |
| An ack is queryable within 10 s, or 60 s during a switch | Promise 3 | Yes | Yes |
| An answer has everything acked `staleness_ms` before it; a stale replica causes a 503, also during a switch | API | No | Yes |
| A partition stalls for at most 5 s, with retryable errors only | Promise 4 | Yes | Yes |
| A healthy node holds no single request for over 5 s | Promise 4, API | Reported; `baton bench` asserts it | Yes |
| A consumer has each event once | Promise 5 | Yes, from its first line | Yes, from sequence 0 |
| Both jobs count each event once | Promise 5 | Final counts | Also no overcount at any sample |
| The audit is consistent, with nothing pending | Runbook | Consistency | Both |
| `completed` and `rolled_back` describe every partition; nothing moves after `aborted` (watched for 1 s) | Runbook | No | Yes |
| A retired cluster can be erased | Runbook | By the faults below | By the faults below |
| An empty, old or full disk needs no operator | Deployment | By the faults below | By the faults below |

Not checked here: Kafka, 200 ingest processes (see [fault runs](fault-runs.md)), the delivery of notifications,
calculations other than `COUNT` and `SUM`, replica retention, and resends between 13 and 15 minutes old.

### Gaps in `baton verify`

- It passed a cluster whose exports corrupted strings. Its probes had two integer fields, and it compared other content
  only among the copies. Probes now have text, double and boolean fields, and are compared with what was sent.
- When switches follow each other, its freshness bound is always 60 s. We also read its measured maximum.
- It cannot know that a fault exceeds one zone, so it reports the stalls of a total outage as violations. We compare
  the time of each listed delay with the fault schedule.

### Does the second checker catch anything?

`check_mutations.py` alters a real, passing history in 35 ways, from a lost batch to a move after an abort.
The checker named the expected violation in all 35.

## Method

Twenty-four nodes ran on 21 virtual machines with 48 cores. Each of three zones had a controller with a job node, a bookie
of each of two log clusters, and two query nodes, on 2 cores each, and two ingest nodes on 3 cores each. Clients had two
machines of 6 cores. Clusters came from `baton deploy`, with 256 partitions, TLS and 20 s of log retention. They ran as
user `baton` from copied files, with each unit's command and environment; a script took the role of systemd.

Switches ran back and forth in waves of 4, with pauses, aborts and rollbacks, and the first log cluster was retired at the end.
`baton verify` and the second checker probed every partition throughout. A check is two histories on new clusters:

| History | Load | Faults |
| --- | --- | --- |
| Zones | `baton bench --workload fleet --no-switch`, with its queries and 25,000 rules. It verifies a digest of every environment, and every rule's count | The ZooKeeper leader's zone, every 15 to 50 s |
| Machines | `baton load --workload fleet` at a rate whose `baton consume` output fits a disk | Each role, disks, clocks, delay and loss, power loss, outages |

Afterwards we loaded each controller's files, and compared its ZooKeeper tree digest with the leader's.

## Review of changed fault tests

| Change | Verdict | Outcome |
| --- | --- | --- |
| Lower demo load and probe rate on few cores | As strict on 8 cores. On 2 cores the system tests probed every 2 s instead of 0.32 s, so probes hardly overlapped | The system tests have their old rate again. The demo keeps the lower one, and resolves a stall only to within 2 to 5 s on 2 cores |
| `successor-before-marker` accepted a stuck partition as its failure | Weaker: any patch that blocks a writer fails that liveness invariant | A safety invariant must fail again |
| Two reordered steps of `KafkaIT` | The earlier order was never committed. In the present one, no handoff ran while a broker rejoined, which is where Kafka stalled | Two steps with a rollback during a rejoin were added |
| `BacklogIT` at "70% of the peak" | Not so. At 70%, a 30 s backlog takes at least 21 s to ack; it took 10 s, so the load was at most a third of the capacity | It now also calibrates with a drain rate. That is still a lower bound: one run on contended cores calibrated 25,000 events/s and drained at 55,000 |

## Rehearsals

| Commit, history | Result |
| --- | --- |
| 465dddc, zones at 200,000 events/s, 11 faults | **Promise 4 broken.** A restarted ingest node reported ready, but held requests for up to 10 s. We blamed its cold JIT compiler; the cause was that it accepted one connection per event loop turn. Partitions stalled for at most 3.9 s |
| 0cbdb07, machines | **Promise 1 broken.** Exports of small blocks returned header bytes instead of strings, which stopped the recorder. `baton verify` did not notice |
| dce25fe, machines | Had the same defect, so we ended it before its verdict |
| c234c67, zones at 200,000, 24 faults | Passed, with a longest stall of 3.8 s. The load ended before the last four faults |
| 6f13ea9, machines | Passed, after the correction of the checker below |
| ba18947, zones at 220,000, 25 faults | Longest stall 2.5 s, but ended before its verdict: `KafkaIT` had found a stall of 6 s when a zone dies about 1 s after an ingest node resumes. Our schedule had left 4 s there, and missed it. The check restarted on the fix, with that sequence added |

The second checker was wrong twice:

- It measured stalls of 14 and 21 s where `baton verify` saw under 0.5 s and 9 s. With a thread per request, over a thousand woke
  at once after a freeze, and its machine was busy while the servers were idle. With asyncio the two checkers agree.
- It reported a wrong order in the environment that spans partitions. Three attempts of a body without identity were, correctly,
  three batches in three partitions, and it applied the first one's ack time to all. The record shows that the copy
  in question was acked only after the batch that precedes it was sent. Ack times are now kept by partition, and the same record was checked again.

ZooKeeper logs `First digest mismatch` when a former leader rejoins. Whenever we compared the trees afterwards they were equal, so
we infer that it comes from replaying transactions onto a fuzzy snapshot.

## The final check: ecbbfee

Each history ran once, with new seeds, and with CUBIC congestion control (the first four rehearsals had BBR).
Nothing was lost, duplicated, changed or reordered, no answer or count was wrong, and every error was retryable.
Every time bound held during every fault of one zone. The controllers' trees equalled the leader's.
A stall is the longest that any checker's probe waited, in seconds. Each partition got a probe about every 0.3 s in all.

### Zones

220,000 events/s for 675 s: 155 million events verified by digest, and 1.5 million probe events one by one. Switches ended 9 times as
completed, 5 as aborted and 8 as rolled back. Seeds: 183326971260772 for the load, 2218984427 for the second checker.
`baton verify`, `baton bench` and the second checker all passed. All 26 faults hit the leader's zone; three fell between two switches.

| | Fault | Switch state, moved partitions | Ack stall | Until queryable |
| --- | --- | --- | --- | --- |
| 1 | Cut off, 8 s | running 43 | 2.5 | 6.4 |
| 2 | Frozen, 35 s | running 146 | 2.4 | 2.2 |
| 3 | Cut off, 8 s | none | 2.0 | 2.3 |
| 4 | Killed, 5 s | running 43 | 1.7 | 1.2 |
| 5 | Outbound cut, 8 s | running 228 | 2.1 | 6.4 |
| 6 | Frozen, 12 s | running 54 | 1.9 | 2.2 |
| 7 | Inbound cut, 8 s | none | 2.8 | 6.4 |
| 8 | Killed, 5 s | running 96 | 1.9 | 1.4 |
| 9 | Cut off, 3 s | rolling_back 110 | 1.8 | 2.9 |
| 10 | Frozen, 3 s | running 15 | 1.8 | 2.4 |
| 11 | Outbound cut, 8 s | running 93 | 1.9 | 6.4 |
| 12 | Frozen, 8 s | running 35 | 1.6 | 2.3 |
| 13 | Inbound cut, 8 s | running 138 | 1.9 | 6.4 |
| 14 | Killed, 5 s | running 15 | 1.6 | 1.0 |
| 15 | Cut off, 15 s | running 181 | 2.3 | 6.4 |
| 16 | Frozen, 8 s | running 75 | 1.8 | 2.2 |
| 17 | Killed, 5 s | rolling_back 5 | 1.8 | 1.2 |
| 18 | Frozen, 2 s | running 91 | 2.8 | 2.5 |
| 19 | Frozen, 6 s | running 158 | 1.8 | 2.4 |
| 20 | Killed, 5 s | rolling_back 38 | 1.8 | 1.2 |
| 21 | Frozen, 8 s | running 167 | 2.2 | 2.4 |
| 22 | Frozen, 5 s | running 62 | 1.7 | 2.5 |
| 23 | Killed, 5 s | none | 1.8 | 2.0 |
| 24 | Frozen, 8 s | running 203 | 2.5 | 7.5 |
| 25 | Frozen, 4 s | running 7 | 1.7 | 2.4 |
| 26 | Frozen, 6 s | rolling_back 83 | 2.2 | 2.4 |

The median stall was 1.9 s and the worst 2.8 s. The rate was set by the query nodes' 8 GiB disks, which became 69% full, and
is not the cluster's peak: the three machines that we looked at averaged 38 to 50% CPU.

The load generator, unlike the probes, waits 10 s for a frozen or unreachable entry node and obeys `Retry-After`. Its slowest batch took 19.8 s,
and the latency gates did not hold during the faults. No ready node held one of its batches for over 4.8 s.

### Machines

6,000 events/s for 13 minutes. The consumer's file had 6.2 million lines, with every sequence once, and 1.4 million probe events were
compared one by one. Switches ended 11 times as completed, 8 as aborted and 10 as rolled back. Seed of the second checker: 2119384161.
It passed. `baton verify` reported failure, with time bounds only; each of its delays beyond a bound lies in one of the four
bold faults, which exceed one zone. No fault needed an operator.

| Fault | Ack stall | Until queryable |
| --- | --- | --- |
| Disk of 20 operations/s under the ZooKeeper leader, 20 s | 0.1 | 0.2 |
| The same under a bookie of each log cluster, 15 s | 0.2 | 0.2 |
| A zone's packets: 60 to 80 ms of delay, 5% lost, 2% duplicated, 15 s | 1.1 | 0.9 |
| Another zone cut off, 40 s | 1.4 | 3.1 |
| Power loss on a bookie and a query node | 0.4 | 1.0 |
| Power loss on the leader's zone | 1.9 | 2.2 |
| **Power loss on all nodes** | 21.9 | 22.7 |
| A zone frozen, 22 s | 1.5 | 2.2 |
| The leader's zone killed 4 s after that one resumed | 1.9 | 1.7 |
| An ingest node frozen, 30 s | 1.5 | 0.6 |
| Another zone killed 1 s after that node resumed | 1.5 | 1.0 |
| A bookie of each log cluster frozen, 6 s | 0.6 | 0.6 |
| The ZooKeeper leader frozen, 6 s | 0.1 | 0.2 |
| A query node, a job node and the consumer frozen, 6 s | 0.5 | 2.2 |
| An ingest node killed | 1.3 | 0.2 |
| A bookie of each log cluster killed | 0.6 | 0.2 |
| A query node, a job node and the consumer killed | 0.8 | 0.8 |
| The ZooKeeper leader killed | 0.1 | 0.2 |
| A controller, two bookies and a query node killed, to copy their disks | 0.6 | 0.7 |
| A zone's clocks an hour ahead or behind, 15 s | 0.6 | 0.6 |
| Full disks: the leader, two bookies and a query node, 20 s | 0.8 | 0.7 |
| Old disks (85 s): a controller, two bookies and a query node | 0.7 | 0.8 |
| Empty disks: the leader, two bookies and a query node | 0.9 | 1.0 |
| SIGTERM and restart: an ingest node, a query node, a job node and a bookie | 0.9 | 0.8 |
| **All nodes frozen, 8 s** | 9.5 | 9.5 |
| **All bookies' disks full, 12 s** | 13.3 | 5.7 |
| The retired log cluster stopped and erased | 0.1 | 0.2 |
| **Then all ingest, query and job nodes killed** | 10.0 | 10.9 |

For a frozen or killed bookie, `baton verify` saw no stall over the 500 ms target, but the second checker saw 0.6 s. It shows such figures also for
faults that do not touch the ack path, so we suspect pauses of its own process. We did not confirm that.

### Observations that break no promise

- A controller was still outside the quorum 15 s after a cut of 15 or 40 s had healed.
- When clients still reach a zone that is cut off, some probes wait 6.4 s for an answer that covers their ack.
- A killed bookie is not ready 12 s after its restart.
