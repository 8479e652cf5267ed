# A bookie's storage

## Problem

Bookies took 4.5 to 6.5 µs per event to move 125 bytes three times, and set the ack tail of `fleet` ([fleet.md](fleet.md)). BookKeeper writes
each byte to a journal and again to an entry log, both through the page cache. An add passes through three threads, and a read through two.

## Options

| Option | Verdict |
| --- | --- |
| Tune the stock storage | Tried before: direct I/O for entry logs and a longer group wait gained nothing ([bookkeeper-engine.md](bookkeeper-engine.md)). |
| Turn the journal off | Acks would precede the fsync. |
| One journal through the page cache, which would also serve the reads | The least code, but see the table below. |
| **One journal with direct I/O, and a ring of its latest bytes** | Chosen. It implements BookKeeper's `Bookie` interface, so the server, the client and recovery stay. |
| Also replace the wire protocol with Baton's RPC | Not built. It would put the encryption of three copies on the writers' thread. |

`experiments/bookie-storage/WriteCost.java`, CPU µs per append and fsync, three rounds on a busy virtual machine:

| Write | Page cache | Direct I/O |
| --- | --- | --- |
| 64 KiB | 457, 606, 779 | 454, 425, 580 |
| 320 KiB | 946, 1,943, 2,209 | 399, 548, 493 |

New page cache costs 2 to 5 ns per byte here. With direct I/O only the number of fsyncs counts, so the journal limits them to a mean of 125 a
second. We did not measure that limit by itself.

## Design choices

- **The ring is in the heap**, which a deployed bookie has already touched and otherwise hardly uses. New direct memory would take its page faults
  just after a switch. A reader that lags by more than the ring, 1 GiB at most, now reads the disk, where the page cache used to serve it.
- **Each write is padded to 4 KiB**, so a torn write cannot damage an acknowledged entry.
- **The heap holds one object for each ledger and file**, not for each entry. Positions are in an index file beside each complete journal file.
- **Entries are not sorted by ledger**, as the entry logs were. A reader of one old partition makes one disk read for each record.
- **Fences are not stored.** A restarted bookie already reads each ledger's state from the metadata.

## Gains

Bookies' CPU in µs per event, `uniform` at 200,000 events/s for 20 s through a switch, on 11 reserved cores of a busy machine. Each cell is one run,
and runs of the same code differ by about 15%.

| Change | Before | After |
| --- | --- | --- |
| One journal with direct I/O | 6.5, 7.6 | 4.6, 4.4 |
| Bursts that follow the load ([group-commit.md](group-commit.md)) | 4.4 | 3.4, 3.8 |
| Tail polls every 200 ms ([tailing.md](tailing.md)) | 3.8 | 3.6 |
| Local bookies without the optimizing compiler, and other JVM options | 3.6 | 2.1 |

We then ran ff7795a alternately with a build of it that has the earlier storage, client, bursts and poll interval. Median (worst) of three
verified runs at 300,000 events/s, in µs per event:

| | Earlier log path | Current |
| --- | --- | --- |
| Bookies | 4.1 (4.6) | 1.6 (1.8) |
| BookKeeper's client in ingest nodes | 0.77 (0.84) | 0.26 (0.31) |
| Log threads of query and job nodes | 0.68 (0.75) | 0.54 (0.63) |
| All servers | 15.8 (17.4) | 12.7 (14.0) |
| Ack p50, ms | 36 (44) | 43 (49) |
| Ack p99, ms | 81 (295) | 73 (86) |

In `fleet` at 2 million events/s on separate machines, the first three together took the bookies from 5.7 to 2.5 µs (one run each, on
differently sized bookies).

We expected the bytes to dominate what was left. They do not: copies and CRC-32C are about a fifth of the network thread, and the rest is spread
over wake-ups and Netty's pipeline, with no method above 8%. The journal thread spends 60% of its time in the kernel.

## Reads from disk

`experiments/bookie-storage/ColdReads.java`, one thread and 64 interleaved ledgers, median (worst) of three runs on a busy machine and a shared disk:

| Entry | Write, MB/s | First ledger from disk, entries/s | The other ledgers, entries/s |
| --- | --- | --- | --- |
| 50 KB | 441 (103) | 1,635 (489) | 16,646 (8,194) |
| 150 bytes | 78 (15) | 3,882 (1,629) | 65,076 (58,791) |

A busy partition appends 25 to 125 records a second, so a lone reader catches up. But a 1 MiB read of small entries took seconds, so a read now asks
for at most 256. The first version also served any read of up to 32 entries on the network thread, where a disk read delays every append. Now a reader
asks for that only within a second of having reached the end.

## Smaller changes, not measured alone

- An idle bookie no longer advances its disk counter, which cost two fsyncs and a metadata write every second.
- Clients poll a healthy bookie every 3 s instead of every second, share one TLS context, and keep their read connections open. A takeover's first
  read had waited 0.35 s for a new context and connection, with 200 ingest processes.
- Repair awaits one fsync for each pass instead of each batch, at up to 64 MiB/s.

## What failed

- Giving BookKeeper's client a loop of Baton's own event loop group made every append time out. It chooses the socket type by the class of the group.
- The first version reported "running" forever, so a watcher thread of BookKeeper kept each stopped bookie and its ring reachable.
- Compaction first waited 2 s for each percent of live data. In `fleet` it took a tenth of a bookie's CPU, which we attribute to files that were
  about to die. It now waits 10 s for each percent, and at most 30 s.
