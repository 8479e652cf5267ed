# The block format

## Problem

Each event is transposed once, opened by four readers and merged by two replicas, out of a budget of under 10 µs for the whole pipeline. The
preliminary research measured a prototype without sparse columns at 0.88 µs to transpose, 0.55 µs to compress and 112 bytes, for 100 events of 45
fields. Those figures are carried over; all below are ours.

They are thread CPU time per event from `experiments/block-codec`, the median of 31 alternating passes, on 32 vCPUs at a load average of 45 to 165.
That load inflates them: the same build took 1.6 µs in the quietest run and 2.1 to 2.4 µs otherwise. Compare figures within a row only. Separate JVMs
differed by 50% between identical runs, which is why the variants share one.

## Design

A column is one field name and one type, so varying types need no tagged values. A sparse column stores row gaps, so cost follows the number of
values and not rows times columns. Resource attributes are appended as one run when their scope ends. Numbers are bit-packed and never compressed;
doubles become scaled integers when that is exact. Only text goes through zstd.

Runs could represent 2,000 resource attributes over millions of empty spans in a few kilobytes, but every reader would then have to expand them.
We chose a limit of 12 million values, which 64 MiB of flat JSON cannot reach.

## Changes, each by itself

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| Merge: concatenate dictionaries, and deduplicate them one at a time at the end. A hash table per column had 44% of the profile. | 2,391 ns | 1,445 ns | yes |
| Merge: deduplicate in place | 1,419 ns | 1,355 ns | yes |
| Merge: skip deduplication and copy the zstd frames when a sample is 98% unique, batches of 100 | 1,334 ns, 107 B | 863 ns, 109 B | yes |
| The same, batches of 400 | 1,063 ns, 106 B | 567 ns, 107 B | yes |
| Names and dictionaries under 256 bytes uncompressed: open and three columns, batches of 100 | 145 ns, 119 B | 32 ns, 124 B | yes |
| The same, batches of 10: build, scan, merge | 4,423, 784, 3,092 ns; 247 B | 2,832, 174, 2,337 ns; 419 B | yes |
| Dictionaries under 2 KiB uncompressed: build | 2,366 ns, 124 B | 2,057 ns, 150 B | no |
| One frame for all dictionaries under 8 KiB: build | 2,366 ns | 2,240 ns | no: a filter on one field would decompress the others |
| wyhash instead of komihash: build | 2,273 ns | 2,524 ns | no |
| Small parts of wide blocks and shared text outside the directory: bytes read to open a row group of 210 columns | 52 KB | 16 KB | yes |

Copying frames has a price: a scan of the URL column of a row group rose from 49 to 75 ns per event (48 to 57 with batches of 400). We first rejected
it, by estimating that each event is scanned many times and merged once. A profile of `fleet` on separate machines then showed merges at 60% of a
query node and scans at under 2%. At 2 million events/s queries were 44%, but mostly for opening blocks.

A word-wise comparison in place of `Arrays.equals` gained nothing here (2,076 against 2,103 ns). It is in the code because `ArraysSupport.mismatch` was 30%
of block building in a profile from the separate machines. There the block package fell from 38% of an ingest node to 31% in the next run, which had other
changes too.

## Misses

At 100 events a block has 124 bytes per event against a goal of 110, and a build is above the goal of 1.4 µs even in the quietest run. A batch of one event
costs 6.5 µs and 1,400 bytes, because it repeats every field name; a merge brings it to 128 bytes.

## Merging one column at a time

At 2 million events/s, flushes and merges were 64% of a query node, and zstd alone 20%. The merger kept all columns decoded, about 12 MB, and
worked per row even on constant columns. The figures below are CPU ns per event on one thread: medians of 19 alternating passes over 250,000 events in one JVM, on a busy
machine. `fleet` is 5 s of one partition's blocks at a time. Two such runs of the same code differed by up to 18%.

| Change | Merge, `uniform` | Merge, `fleet` | Log bytes, `uniform` | Log bytes, `fleet` | Row group bytes, `uniform` |
| --- | --- | --- | --- | --- | --- |
| Before | 692 | 712 | 125.1 | 123.6 | 108.4 |
| One column at a time; runs stay runs; small dictionaries of large groups uncompressed. The time includes a faster `SliceTable`. | 524 | 453 | 125.1 | 123.8 | 110.8 |
| [Standard names as indexes](small-batches.md) | Timed with the row above | | 120.2 | 119.5 | 110.8 |
| `DigitCodec` | 369 | 496 | 122.6 | 120.5 | 111.6 |
| Touching a column's cache lines ahead of its merge; not kept, because the gain is within the noise | 342 | 478 | | | |

We had estimated 400 ns for the second row. Its profile was flat apart from zstd (30%) and interning (18%).

User IDs, tenant IDs, thread names and addresses were compressed at ingest, and then decompressed and compressed again by each replica. `DigitCodec` stores any dictionary
of one prefix followed by digits in four bits per digit. Encoding a request fell from 2,624 to 2,239 ns in `uniform`, and from 3,367 to 3,149 in `fleet`; a second variant with the same
encoder gave 2,391 and 3,328. We expected smaller blocks, but the remaining shared text is now too short for a frame. In `fleet` the change is about neutral, because
larger batches already had frames that a merge copies. Data without such values gains nothing.

On a running node a merge takes about 500 ns, not 369: its input is seconds old and no longer in any cache.
