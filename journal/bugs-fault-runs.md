# Bugs found on separate machines

[fault-runs.md](fault-runs.md) describes the runs.

## A frozen zone with the ZooKeeper leader stalled acks for up to 7.7 s (run 2)

This broke promise 4 in three of four freezes. The tests on one machine had not shown it: they have
no TLS and 16 partitions. There were four causes.

| Cause | Evidence | Fix |
| --- | --- | --- |
| A follower closes its TLS socket before it votes, and that waits one more read timeout for the frozen leader | 0.8 s between "Exception when following" and "Disconnected" | `closeSocketAsync`; the gap became 7 ms |
| A discarded ZooKeeper client connects again, with a full handshake, only to end its session | 163 handshakes for 16 clients after one election | Interrupt the close (`ServerConnectionTest`) |
| The second standby's delay ran out during the election, so both standbys ran every takeover | 86 takeovers, and 86 that lost the last compare-and-set | The delay counts from the first route read; segment creation overlaps the fence |
| Each takeover sent its own barriers and reads to a new leader whose code was not yet compiled | Both controllers' machines had no idle CPU for 4 s | Concurrent reads share one request (`ReadBatcherTest`) |

With only the first fix, two freezes stalled for 6.6 and 4.4 s, with verbose logging on. With all
four, three freezes stalled for 3.8 s each. We did not measure the last three fixes separately.
JIT compilation still took 40 to 80% of a core on those machines. With the controllers limited to C1
(and a shorter election resend interval, at 15,000 instead of 20,000 events/s), two freezes
stalled for 3.4 and 2.8 s, so `baton deploy` now sets that.

## 200 ingest processes did not recover from the start of the load (run 3)

The idle cluster was healthy. The first requests made 40,000 forwarding connections at once, on
machines with 0.18 cores per process. Slow handshakes were then taken for dead peers: one machine
counted 20,636 opened and 39,327 reset connections, of which 6,000 were established. Slow metadata
probes made clients change controllers, and each change reloaded their caches. One batch waited 135 s.

Now a connection is closed early only if the kernel is retransmitting. The probe timeout follows
recent latency, and attempts become rarer during an outage (`FailoverTimingTest`). A controller
without a quorum refuses clients before the TLS handshake.

In the same run, a bookie ignored SIGTERM for over 60 s: its collector made one slow metadata call per
ledger, and did not check for a stop.

## After a power loss on all nodes, the cluster did not return (runs 9 and 10)

One controller exited with "No snapshot found, but there are log entries", and the other two waited
for it, as they must. Its snapshots were empty files. ZooKeeper syncs only a snapshot that it receives
from a leader, yet it cannot start without one, and our purge deletes the transactions before them.
With all three controllers in that state, the metadata could have been lost. Every snapshot is now
synced with its directory (`DurableSnapshotLogTest`, which can check the code path but not the fsync).
We finished both runs by emptying that controller's disk; nothing acked was missing.

## A query node that was cut off stayed ready (runs 7 and 9)

Clients could still reach the isolated zone. Its query nodes passed `/readyz` and kept getting a third
of the queries, so some acks became queryable only when the cut ended: 15 s, against promise 3's 10 s.
A stale replica alone cannot make a node unready, because an ingest outage would then remove every
query node. Nor can missing controllers. An ingest or query node is now unready when it has both
symptoms (`NodeHealthTest`), and answers may be 8 s stale instead of 10 s.

## Nodes that returned from a cut fenced healthy writers (run 9)

They reached ZooKeeper before their heartbeats recovered, and took 43 partitions on the evidence of
their own isolation. A failed route read now voids the silence. [fence.md](fence.md) has the rule for
a cut that is too short to fail that read.

## A failed TLS upgrade deadlocked BookKeeper's client (run 14)

After a restart of all nodes, ten replicas of one query node never caught up, and nothing was logged.
A connection to a starting bookie had closed during its TLS upgrade. BookKeeper's `failTLS` then waited
for a channel to close while it held the connection's lock, and that channel's thread was waiting for the
lock. Our connections now disconnect without waiting (`ChannelClientsTest`). BookKeeper has no hook
for that in its main client, so one field is set by reflection.

## 200 ingest processes on 48 cores stalled for 10 s after a zone froze (run 12)

The cause was CPU: the failover made every process do cold, redundant work at once. With 120 cores
(run 17) the stall was still 4.3 s, and most ingest machines were 80 to 97% busy for 3 s.

| Cause | Evidence | Fix |
| --- | --- | --- |
| Every node opened a new ZooKeeper session and reread its tables | The last node connected 0.7 s after the quorum, and fences then took 0.9 s | The controllers serve metadata ([metadata.md](metadata.md)) |
| Every node asked the standbys of all its stalled partitions, every 150 ms | From the code; not measured by itself | About six nodes per round |
| A standby's first read connected to a bookie, and built a TLS context from the PEM files for each connection. The hedge then did so twice more. | Reading one record took 1.35 s at the median; 154 ms of CPU per process (run 20) | One context, and connections that stay open; 0.12 s |
| Slow takeovers outlasted the second standby's delay | 170 fences for 88 takeovers (run 20) | It waits for a first standby that answers; 86 for 86 |
| Trimming changed routes during takeovers | The two slowest of run 22 had started again | A takeover ignores that change |

On 45 cores the stalls were 6.0 and 4.9 s with the first two fixes, 2.4 and 3.1 s with the first four, and 2.5 s twice
with all five, on other machines. Other changes to the transport landed between those runs.

Both of our earlier suspects were wrong, at least in these runs. Detection was not slowed: the median standby
began within 1.0 s even on 45 cores. And the first placement change after a fault moves only jobs.

## Some nodes found the new quorum 1.4 s late (run 19)

This bug came with the gateway. Four clients all connected at 2.7 s, and the others at 1.3 s. From ZooKeeper's source, their
probes had been queued on a session that had just ended, and its client fails such calls only after its reconnection sleeps. The
session now fails them itself (`ZooKeeperSessionTest`).

## Followers elected a leader that could not hear them (the independent check)

With traffic into the leader's zone cut, its votes still arrived and won. The followers lost 1.5 s in trying to connect, and acks
stalled for 3.9 s. A follower now ignores the votes of the leader that it has lost, for 700 ms.

## A standby that had just resumed ignored a dead writer (`KafkaIT`)

After a pause, a node counted no silence for a third of the pause's length, up to 10 s, although it was ready and a first standby.
One zone resumed after 23 s, another was killed 4 s later, and acks stalled for 5.1 s. The grace period now ends for each
partition when its writer answers a heartbeat that was sent after the pause (`TakeoverTest`).

That fix was incomplete. If the writer dies just before the controller makes the resumed node its first standby again, no heartbeat is
ever answered, and the second standby now waits for the live first one. `KafkaIT` stalled for 5.4 and 6.0 s. Since ecbbfee, a writer that
was never heard gets no grace period, because its log is the evidence. `TakeoverTest` simulates that sequence.

## The loss of one ingest node made another refuse batches (`experiments/writer-stalls`)

With six ingest nodes and windows at 82% of their memory, one node was frozen. The other in its zone became a standby of
every partition, and the copies used up the memory of its own writers. Its partitions stalled until the frozen node returned: 6.8,
6.9 and 7.0 s in three rounds. A second standby now drops its copy first (`WindowBudget`, `DeduplicationTest`), and the same phase's
longest acks were 267, 67 and 56 ms. Such a standby replays the log if it has to take over.

## Slow queries filled the heap

At 2 million events/s with a zone killed, the surviving query nodes' live heap grew by 70 MB/s, their
read rate. A snapshot retained its replica's whole tail, outside the read budget, until its scan ended,
and scans were short of CPU. That cause is inferred from the rate and the code, not from a heap dump.
Snapshots now expire after a quarter of the heap has been flushed (`OpenSnapshots`).
