# A replica's history: repair, retention and deletion

## Problem

In 0.1.0 a replica was valid or invalid as a whole, and replicas compared only their ends. One damaged file discarded all others, a complete backup was refused
because heartbeats had moved the log's position, and an empty replica could replace a full one. Each node also applied `replica_max_bytes` by itself, oldest
file first, so one tenant's burst erased the others and the two replicas gave different answers.

## Decisions

The alternatives below were rejected by reasoning. None was built or timed.

| Decision | Alternative | Why not |
| --- | --- | --- |
| Repair adds sequence ranges. A peer's file that overlaps the range is cut to it. | Replace the state with the peer's if that starts earlier. | Two damaged replicas could not be combined, and one bad file would cost a copy of the shard. |
| A manifest with missing events stays in memory. | Store the missing ranges. | 0.1.0 would read a missing prefix as retention after a rollback, so level 1 would need a second code path. |
| Each data file has a label with its cluster, range and checksum. | A second copy of the manifest. | It doubles the fsyncs of each commit, and does not help with an old manifest or an interrupted copy. |
| Retention raises a start per environment in the metadata, and starts merge by maximum. | The controller decides. | It would need every node's sizes and block boundaries. |
| A manifest keeps samples of arrival times, logarithmically many. | Limit a merged file's time span by the shortest retention. | One environment with a retention of a minute would stop all merges of its partition. |
| A replacement that does not fit waits 10 minutes. | Exempt it from the limit, or never create it. | The first overfills the disk. The second leaves a cluster at its limit with one copy for good. |
| A deleted dataset ends at a sequence that its writer confirms after the request. | End it at a time. | Clocks differ, so replicas could disagree, or an acked event could survive. |

The price of agreement is that a limit set too low on one node now drops events from both replicas.

## What went wrong

- The check that reports an erasure compared a file's last passed filter with the present one for equality. Retention changes that filter continually, so a finished
  deletion looked unfinished (`HistorySimulationTest`, seed 67). It now asks whether the passed filter implies the deletion. Seed 3417 then failed in the same way, and
  passed once a rewritten file inherited the filters that it was written with.
- Deleting only known files exposed a leak: if the deletion of an unfinished file failed once, nothing knew of the file until a restart (`ReplicaSimulationTest`, seed 934).
- One pass of cancelling moves did not restore the layout of six nodes, because each cancellation changes the loads that decide the next. The pass now repeats.
- `max_stored_bytes` first gave each partition an equal share. That drops events of an environment below its limit as soon as it gains partitions. Nodes now exchange sizes.

After these fixes, 10,000 seeds of `HistorySimulationTest` and 4,000 of `ReplicaSimulationTest` passed.

## Limits

- The unit of damage is a file. Without another copy, one flipped bit makes all of its events missing; the file is kept, but its intact blocks are not used.
- A node whose replica is unplaced and whose manifest is lost does not offer its data files to others.
- Each step of an environment's start rewrites a file that it shares with its neighbors. The cost at the fleet rate is not measured.
