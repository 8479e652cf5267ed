# Reaching 2 million events/s

All runs used `fleet` with TLS on virtual machines. Each row is one run; `docs/performance.md` has the
repeated ones. The machines differ in speed, and their hosts take up to a fifth of a core's time away.

| Commit | Server cores | Events/s | Result |
| --- | --- | --- | --- |
| a5af5d0 | 39 | 300,000 | Verified: 47 µs per event, worst ack p99 426 ms. |
| 2ea2dc9 | 159, 12 bookies a cluster | 1.5 million | Readers stopped for good, and query nodes ran out of direct memory. |
| 4146378 | the same | 1.5 million | Readers still did not finish the switch, but no probe waited 500 ms, against 4.6 s before. |
| a5127db | the same | 2 million | Bookies were saturated. Job nodes were 60 s behind although nearly idle, and the switch paused itself. |
| 874a59d | 159, 15 bookies a cluster | 1.5 million | Verified: 29 µs, worst ack p99 285 ms. |
| 874a59d | 39 | 350,000 | The three bookies were saturated after the switch, and replicas fell 50 s behind. |
| 26f342c | 159 | 2 million | Verified: 25.7 µs, worst ack p99 274 ms. |
| 69da91f | 159 | 2 million | Verified: 25.5 µs, worst ack p99 465 ms. |
| 69da91f | 78 | 900,000 | Nothing lost, but overloaded: 5,983 refusals, and one batch took 10 s. |
| 6b14fa8 | 78 | 700,000 | Nothing lost, but 542 refusals and a 5.4 s ack outside the switch. Two more runs showed no probe stall; our own timeout ended their verification. |
| 6b14fa8 | 159, a zone killed | 2 million | One slow ingest machine was saturated before the fault; see below. |

## The readers' collapse

We guessed three causes, all wrong: Netty's adaptive allocator, which was in the stack trace; the
catch-up bandwidth limit, which was in fact above the arrival rate; and hedged reads. Every batch read
from a bookie leaked its buffer. The 39-core profile had shown it already, as 15% of a job node's time
in zeroing new direct memory, and we had read that as a cost instead of a leak. The pooled allocator
stayed, without a measured gain.

## Heap settings

G1 kept the heaps at a few hundred megabytes, so each large record was a humongous allocation and
started a marking cycle. Between the second and third runs we fixed the heap's size, touched it at the
start on huge pages, and set 16 MiB regions and a 50 ms pause goal. The longest pause of an ingest node
fell from 39–79 ms to 28–29 ms. These options and the allocator changed together, so their separate
gains are not known.

## Where the cores go

Both log clusters count, so a bookie core is paid for twice, and one cluster is idle. A 2-core bookie
saturates at about 65 MB/s of appends: it also serves as many bytes, writes them twice, and gives
0.7 cores to the virtual network. Moving 9 cores from ingest and 3 from the jobs to six more bookies made
2 million possible. So did letting a read leave its zone when the local bookie is slow, and letting
catch-up use idle permits; the three were not measured apart. Direct I/O for entry logs and a 5 ms
journal group wait gained nothing above the noise.

At 2 million, the active bookies average 1.1 to 1.5 of 2 cores, and reach both in some 5 s samples.
Ingest machines average 3.8 to 4.8 of 6. The generators spread requests evenly, so the slowest ingest machine limits the
cluster. In the last run above it used 5.5 of 6 cores and held batches for 5 s. We replaced that machine
before the published runs.

That run's zone loss overloaded the other two zones: probes waited up to 5.4 s, and replicas were over
30 s behind. The cluster caught up after the load, with a consistent audit, but our timeout ended the
run before its verification. It also exposed the controller bug in [metadata.md](metadata.md).

## What sets the ack tail

On a new set of machines, 465dddc was verified at 2 million events/s with a worst ack p99 of 1,180 ms, four
times the earlier median. The stalls of 0.6, 1.5 and 3.1 s looked like TCP's retransmission backoff. That
guess was wrong: no machine saw more than eight retransmission timeouts in a 5 s sample.

A second run logged the stages of each slow request and each slow append, while a real-time process on every
core logged the times at which the core did not run. Garbage collection on the ack path and stopped cores
explained nothing. Nearly every request over 200 ms waited for its append, and 1,832 of the 2,078 slow appends
of the worst 5 s went to one ensemble. Its bookies used 1.4 to 1.5 of their 2 cores, and their hosts took
another 0.35. A quarter of a bookie's CPU went to `write()` into new page cache.

The same run found a feedback loop. A job node on a starved machine fell behind during the switch, its live heap
grew from 0.5 to 1.9 GB, and garbage collection then took 27% of its CPU. Job lag passed 30 s, and the switch took
54 s. A profiler was attached to that node at the time, which may have started the lag. We ended the run before
its verification.

## After the bookies stopped being the limit

With [one write per byte](bookie-storage.md) and [fewer wake-ups](ingest-threads.md), an event cost 17 µs instead
of 25. We moved 12 cores from the bookies and 9 from the query nodes to ingest and the jobs. Each row is one run at
2 million events/s on 159 cores.

| Commit | Ingest machines | TCP | Result |
| --- | --- | --- | --- |
| dce25fe | 9 × 8 cores | BBR | One bookie was unreachable. One writer node's partitions stalled for up to 22 s. The run also caught a bug that returned wrong strings. |
| dce25fe | 9 × 8 | BBR | All bookies ran, and the same node's partitions stalled for 48 s. |
| 88cd078 | 18 × 4 | BBR | Nothing lost, but one node's partitions stalled for 23 s. |
| 5f3c610 | 18 × 4 | CUBIC | Verified; worst ack p99 356 ms, on cold 2-core bookies after the switch. Job lag reached 12.6 s. |
| bb1141f | 18 × 4 | CUBIC | Verified; worst ack p99 1,638 ms, from three nodes. |

We first blamed the bookies again. The stalled partitions, however, always shared a writer node, whose sockets to
all bookies were full, with round trips of 100 ms and small congestion windows. So we blamed BBR, and one good
run with CUBIC seemed to confirm it. The next run refuted it, as an earlier sample should have: with a window of
four packets the round trip fell to 13 ms and the throughput hardly changed. The queue was our own. On a contended
host, a machine's virtual network carried only about 50 MB/s outward, whatever its core count. The remedy was more
and smaller ingest machines.

The product's share of this remains: a writer that answers heartbeats keeps its partitions however slow it is.
Moving partitions by latency could cascade under a general overload, and we have not built it.

The job lag came from the system partition, whose ticks were too large for one 1 MiB read at a time. A zone loss
at 5f3c610 held acks for at most 2.5 s, but filled the heaps of the surviving query nodes; that run was not verified.
A second one at bb1141f was stalled by a slow writer node before the fault.

## The published runs

With 24 ingest machines of 3 cores, none of them replaced, the worst-window ack p99 was 185 ms at f6f0eaf, 212 ms at ba18947, and 257, 167 and
148 ms at ecbbfee. The baseline, run between them on the same machines, gave 3,064, 233 and 440 ms. So the layout helps the baseline too.
The order was f6f0eaf, baseline, ba18947, baseline, ecbbfee, baseline, ecbbfee, ecbbfee.

The zone loss at 2 million (ba18947) left the query nodes' heaps under 4.4 of 5.4 GB, with one full collection in all. The two remaining
zones' ingest machines were saturated.

The first two runs on 78 cores showed no probe stall, but our own timeout ended their verification, as it had before. They are not counted.
Our script then started the fourth run's processes twice. The duplicate servers exited, and that run counts, with its ack p99 of 578 ms. One of
its query nodes outlived it, and made the fifth run fail during set-up.

`BacklogIT` failed its time bounds once at this commit, without a safety violation. We had pinned two other test clusters to the
same four cores to which that test confines its servers. Their capacity fell from 178,000 to 138,000 events/s after the calibration,
so the load was 91% of the peak instead of 70%. The test is unchanged. Without those clusters it passed three times, with recoveries of 46, 50 and
114 s against a limit of 120. In the last, the calibration was 16% above the later drain rate, so a noisy host can fail it.
