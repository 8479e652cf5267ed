# Replica storage

## Problem

A node hosts up to 170 shards of about 120 environments each, and applies up to 500,000 events/s. A file per environment would mean 20,000 new files
every flush, and an index entry in memory per block would grow without bound.

## Design

One file per shard and flush, with environments inside it. Memory holds 32 bytes per environment and file; block indexes are read at query time.
Applying a batch appends a reference to an array. All replica logic runs on one event loop with executors and a disk as parameters, so the simulation
runs the production classes.

A rebuild keeps no state at the peer. Pinning the peer's files would need leases and disk space; instead the receiver keeps complete files, and
asks for the manifest again when one has been merged away.

We read with `pread` and not `mmap`, without measuring both: a page fault on a slow disk blocks a safepoint, and with it the whole node.

A failed read does not by itself invalidate a replica; it starts a comparison of the files with their checksums. Otherwise one block that was damaged
before it reached the log would make both replicas rebuild from each other without end.

## Profiles

All ours, by async-profiler. `uniform` at 40,000 events/s on one heavily loaded machine, in CPU per event and replica: apply 0.05 µs, flush 0.13 µs,
merge 1.45 µs. The merge was the widest gap; [block-format.md](block-format.md) has the changes to it.

The first design flushed blocks unchanged and merged eight files later, to encode each event once. That was the wrong economy. With `fleet` at
2 million events/s on separate machines, queries were 44% of a query node, and over a third of that was `pread` for opening blocks: 20 s of unmerged batches are far more
blocks than minutes of row groups. Each event was also written three times. Now a flush merges, unless the replica is catching up or short of memory.
By our estimate from the workload's weights, about 30% of events, those of quiet environments, are encoded a second time. A fan-in of 16 takes a busy shard
to 64 MiB files in one merge. The `uniform` run then took 1.26 µs for the merging flush, against 1.58 µs for flush and merge before; no background merge
fell into that profile's 40 s. We have no profile of this change at 2 million events/s.

With 256 shards on a node at 25,000 events/s, flushes every 5 s cost 1.7 ms each, or 3.3 µs per event, 63% of it in creating files. A flush
under 1 MiB now waits 15 s.

## The simulation

`ReplicaSimulationTest` crashes at random disk writes, keeps a random subset of unsynced name changes, and trims the log as far as published progress
allows. It found no bug in 10,000 seeds of each scenario, so we tested it instead. Within 300 seeds it fails when any one of these is removed: the sync of a data
file, of its directory entry, of the manifest, of the directory after the rename, or of the directory at start; the checksum before a merge; the checksum
of a copied file.

`ReplicaHostTest`, on real threads, found one race: `start` returned before the placements were applied, so an immediate read saw no replica.

## Flushing every 15 s

In a later profile at 2 million events/s, background merges (34% of a query node) cost more than flushes (30%). A flush of 5 s leaves most
environments under the 2,048 rows from which a block is only copied. A flush also wrote its blocks unmerged when both pooled mergers were in use, and they stayed in use during fsync.

A flush now covers 15 s or 16 MiB and has its own merger. A file of at least 8 MiB of row groups is not merged until it is old. We replayed 10 minutes of one `fleet`
partition at the full rate through both intervals, with the new merger, and then merged all files as the merge of old files does. CPU ns per event and replica,
file I/O included; three runs with new seeds:

| Interval | Flush | Merges of recent files | Merge of old files | Total |
| --- | --- | --- | --- | --- |
| 5 s | 743, 705, 808 | 234, 253, 281 | 138, 138, 145 | 1,115, 1,096, 1,234 |
| 15 s | 659, 603, 693 | 0 | 183, 182, 221 | 842, 785, 914 |

Old files are those before the newest 64, so at this rate their merges start after 16 minutes; with the earlier policy it was over an hour. **A shorter benchmark omits them:** about 0.37 µs
per event for both replicas, against 0.28 before.

The price is three times the unflushed data: more heap, more to read again after a restart, and a log that is trimmed up to 10 s later.

Writes are now whole buffers of 128 KiB. In a separate test they cost 0.32 to 0.40 ns per byte against 0.47 to 0.54 for unaligned ones. We expected larger
writes to be cheaper still, but 2 MiB cost 3.3 ns, probably because the kernel then takes large pages that the hypervisor has to fault in.

Applying batches on the log client's thread cut the replica loop from about 155 wake-ups and 18 ms of CPU per second to 13 and 5 ms, over three nodes at 200,000 events/s. Some of that work only moved.

## Where `uniform` stands

CPU ms per second of three query nodes at 200,000 events/s, seconds 30 to 56 of a run, with a profiler attached. Each column is one run on 11 shared vCPUs whose speed
varied, as the last row shows. The read path and the JVM options changed between the columns too.

| Threads | New merger | And 15 s flushes, fewer query handoffs | And `DigitCodec`, no apply handoff |
| --- | --- | --- | --- |
| Flush and merge | 330 | 399 | 267 |
| JIT compilers | 220 | 138 | 229 |
| Network, HTTP and queries: the benchmark's 40 probe queries per second, and tail polls | 213 | 180 | 195 |
| Reading and applying | 108 | 135 | 76 |
| Garbage collection | 13 | 50 | 13 |
| The role, µs per event | 4.3 | 4.8 | 3.8 |
| gunzip, µs per event | 1.62 | 2.05 | 1.87 |

We aimed for 2 µs and missed it. Over half of what remains does not depend on the rate.
