# BookKeeper engine

## Problem

Stock BookKeeper 4.18.2 does not keep Baton's promises. The preliminary research reproduced acks to a fenced writer (after a
restart with an empty ledger, after deletion and a restart, after a wipe) and lost acked entries (an old disk). It also frees
space only by whole ledger, and cannot create a ledger while one of three zones is down. Figures below are ours unless marked.

## How much of BookKeeper to keep

| Option | Verdict |
| --- | --- |
| Stock client and ZooKeeper driver | Takeover took 1.6 to 16 s with a frozen ZooKeeper leader (research). |
| Our own quorum and recovery code on its wire client, or on Baton's RPC | About as much code as the adapters, and full control, but a home-made replication protocol. Not built. |
| **Stock client, with a metadata driver on `MetadataStore`** | Chosen. Replication and recovery stay BookKeeper's. A fence is one read and two writes of metadata; a create is one write, because the ledger ID is a hash of the segment ID. |

## Returning disk space

This section and "A bookie's CPU" describe BookKeeper's own storage, which [a single journal](bookie-storage.md) later replaced.

The starting design rolled ledgers inside a segment. Each roll is a metadata write, and one with an unknown outcome leaves the
writer unable to use either ledger, although ingest must go on without controllers. Implicit ledgers of a fixed length avoid the
write, but a fence must then search for the current one.

We roll inside the bookie instead. `SlicedLedgerStorage` files each 128 entries under an ID of their own, and the protocol sees one
ledger. The trap: recovery starts at the last confirmed entry, and would take a trimmed entry for the end. The driver therefore
presents the trim offset as the start of the last fragment, below which recovery never reads.

The research turned compaction off. That only works if every partition trims at the same pace: one heartbeat of an idle partition
keeps a 64 MiB entry log. We compact logs that are under 5% live every 2 s; `BookieDiskTest` covers it.

## Forgotten fences

The research proposed that the client hold acks after each reconnection until a linearizable read shows the ledger open. We moved
that read into the bookie (`LedgerGuard`): once per ledger and process. It covers the same cases, because each includes a restart,
and no ack waits when one bookie restarts. The cost is one metadata read before a segment's first ack, and that a bookie cannot
start without controllers.

## Empty and old disks

| Option | Verdict |
| --- | --- |
| BookKeeper's data integrity check | Fences every live writer of the bookie, and misses old disks (research). |
| Distrust the disk at every start until both peers have answered | No gap, but two restarted bookies are no quorum while the third is down. |
| A counter on disk and in the metadata | Misses a rollback of under a second. |
| **Both** | Chosen. Every start asks the peers; the counter decides whether one may be missing. |

The first draft copied only the unconfirmed tail and then left limbo. A recovery that had learned a low confirmed end from this
bookie and a lagging one would then have got two denials of an old entry. Limbo is now an offset bound that ends when the repair has
passed it.

A remaining limit: a rollback of under a second (or to a time when the controllers were down), together with the loss of the only
other copy, is not detected. [A sentinel file](bugs-log-engines.md) later narrowed that to rollbacks below the file system.

## Settings that did not do what their names say

- `enableParallelRecoveryRead` is read and never used. The research's 0.24 s came from the speculative timeout. With a batch size
  above 1, one successful read stops speculation for the rest of the batch. We use batches of 1 and 5 ms.
- `disable_ensemble_change` resends without a pause. We leave it off, and never let a bookie reply "read-only".
- A V2 client closes its connection on the "unknown" reply of limbo, so our bookies use another code.

## Reads

Readers ask bookies directly for V2 batches up to an end that the writer told them. The first version hedged every read after 150 ms,
and always began in its own zone. On separate machines the first doubled the load on saturated clients, and the second left idle readers a
minute behind a saturated bookie. Now a read is hedged only when its bookie has answered nothing for 120 ms, and bookies are ranked by recent
latency, with 60 ms added for another zone. We did not measure these two changes separately.

## A bookie's CPU

At 65 MB/s in and out with TLS, a bookie on its own machine used about 0.65 cores: 24% in `write`, 7% in `fdatasync`, 12% in TLS. We tried
three settings with `BOOKIE_VARIANTS=1 experiments/log-engines/run`, at 65 MB/s, alternately, on a machine that other work overloaded. The
first of four rounds, which includes compilation, is left out.

| Variant | Cores of three bookies | Ack p99, ms |
| --- | --- | --- |
| Shipped: buffered entry logs, 2 ms group wait | 1.71, 1.84, 2.04 | 42, 54, 41 |
| Direct I/O for entry logs | 1.72, 1.72, 1.51 | 71, 117, 123 |
| 5 ms group wait | 1.74, 1.74, 1.28 | 32, 320, 40 |
| `journalReuseFiles` | Not run: the source ignores it for plain files | |

Neither gain is clear of the noise, and direct I/O doubled the p99, so we changed nothing.

## A real full disk

With each bookie on a 1.5 GB tmpfs, we filled all three to the last byte for 10 s under load. Two refused appends, and one stopped on a failed
write. Acks resumed within about 2 s of the space returning, with no operator, and the history checker found no loss or duplicate (one run).
