# Feature levels, the layout, and repairs of the checks

## The problem

Release 0.1.0 parses metadata strictly, so one new field halts every older node that watches the table. It has no
way to say what it supports, and it cannot be taught one.

## How the cluster learns what its members support

| Option | Result |
| --- | --- |
| Ignore unknown fields | Not built: 0.1.0 does not, and an older node's read-modify-write would erase them. |
| A field in the node's registration | Not built: it halts 0.1.0. |
| Ask each node by a new RPC | Not built: a stopped node, and a consumer, cannot answer. |
| A table that 0.1.0 never reads | A node that goes back to 0.1.0 leaves its report behind, and the upgrade would be finalized under it. |
| That table, with the version of the member's own entry | Chosen. An older build rewrites its entry, which invalidates the report without its knowing. |

The level is a field of the cluster's settings that is absent at level 1. That makes 0.1.0's strictness useful: after
finalization it exits instead of running on formats that it cannot read.

`UpgradeIT` found one fault in its first run: the controller's status kept the settings that it had read at its start,
and so went on reporting an upgrade that was finalized.

Three things are stored at level 1 although 0.1.0 does not know them, because it ignores them: a controller's
`member-state` file and lineage node, a label in new data files, and the table above. `UpgradeIT` takes one node of each
role back to 0.1.0 on such a disk.

## Fixtures

One archive of a whole crashed cluster was chosen over a file for each format. It also covers the references between
formats, and ZooKeeper's and Kafka's files, and its test uses only the public API, so it survives refactoring. Its price
is fixed ports, a minute of test time, and 4.2 MB of random bytes in Kafka's disk reserve. It lacks a fragment of a job
record, which needs over 8 MiB of state.

## The layout

- `block` and `scan` stay two modules, because a consumer needs only the first, and its package is public.
- `node` stays a package, because consumer programs import `dev.baton.node.ClusterConnection`.
- The group of `metadata` and `node` was first called `cluster`. The README's `--dir cluster` would have started a cluster
  inside the sources, and `.gitignore` hid the directory from the commit. It is `coordination`.

## Memory

The limits of an ingest node added up to more than 1.5 heaps. The largest legal request needs 37.5% of a 512 MiB heap
while it is encoded, so that pool kept 40%, and requests in progress (16%) and batch IDs (12%) paid for the sum of 90%.
The shares are constants, not a record that is passed down: a process has one heap, and `ArchitectureTest` keeps all other
server code from reading its size.

## `baton verify`

A nominal probe interval in the verdict would not cover a checker that is itself paused. So each wait also counts from the
previous sample of its partition. If only that longer time breaks the bound, the verdict is `UNKNOWN`.

## `BacklogIT`'s capacity

A rate-limited log was not built: the switch would double the capacity as partitions move. A Java agent slows the
encoders to 60,000 events/s in all, and the load is 42,000.

| Run, on 8 cores | The backlog of 30 s was acked after |
| --- | --- |
| First agent | 8.6 s. It had no effect: a parameter's type loaded the class before the transformer existed. The test's lower bound of 20 s caught it. |
| Corrected agent | 88 s, against a limit of 120 |
| No agent | 6.9 s |

The run without the agent was meant to keep the old test's saturated processors. The independent review found it too weak,
since 7 s cannot break a bound of 60 s, and replaced it with a longer overload. Its first run never acked the backlog: we had
put other clusters on the four cores to which it confines its servers. On cores of its own the unchanged test passed, with answers
1.1 s behind under saturation.

## `HandoffStepIT`'s epochs

It accepted any epoch above the expected one. An exact comparison failed at once: the restart that attaches the debugger adds an
epoch, so every expectation had been one too low. The test now counts from the epochs at the start of its load.
