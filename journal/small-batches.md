# Small batches

**Decision:** every request is encoded where it arrives, and logged as it is. Blocks refer to a static dictionary of standard field names.

A block of one event takes 1,516 bytes, against 430 per event for ten and 125 for a hundred, because
each block repeats its field names and resource. Three quarters of the `fleet` requests give a block
under 8 KiB. We expected that to need a mechanism of its own.

`experiments/small-batches` replays one second of `fleet` (2 million events, 19,000 requests, 256
partitions) through each design, offline. All figures are ours, per event of the whole workload: median
(worst) of three runs with new seeds, in CPU time on a busy machine. The window is how long the writer
collects batches for one record.

| Design | Log bytes | µs to write | Note |
| --- | --- | --- | --- |
| Encoded on arrival | 115.6 (115.9) | 0 | A reader opens the small blocks in 0.046 (0.065) µs |
| Merged by environment at the writer, 5 ms window | 115.4 (115.8) | 0.014 (0.017) | 2% fewer blocks |
| The same, 50 ms | 114.2 (114.5) | 0.096 (0.100) | 17% fewer blocks |
| The same, 250 ms | 111.5 (111.6) | 0.167 (0.217) | 48% fewer; the window alone breaks the ack gate |
| One zstd frame per record, 5 ms | 113.7 (114.1) | 0.157 (0.165) | Each reader: 0.070 µs, also for environments that it skips |
| The same, 50 ms | 110.9 (111.1) | 0.113 (0.118) | Each reader: 0.047 µs |
| One zstd frame per block | 114.4 (114.7) | 0.173 (0.255) | Each reader: 0.075 µs |
| The same with a trained 32 KiB dictionary | 108.5 (108.7) | 0.136 (0.160) | Each reader: 0.069 µs |

The zstd rows would replace the compression that blocks with over 2 KiB of text already get, so their
net CPU cost is lower than shown.

The wrong guess was that a writer has something to merge. A partition gets 74 requests a second, from
many environments, so two small batches of one environment rarely share a group commit. Merging would
also move work onto the one thread that a partition cannot scale.

The dictionary is the only real gain, 6% of the log's bytes, and that is an upper bound: its training
customers came from another seed but the same catalogue of field names. It would have to be trained,
distributed, versioned and kept as long as any block needs it, and it would put one customer's strings
into what decodes another's. Replicas merge small blocks anyway, so the saving would last only as long
as the log's retention. A fleet of mostly single-event requests would change this result.

## On a running cluster

Most of the trained dictionary's gain was field names. So we added a design without its drawbacks: a fixed list of every attribute of OpenTelemetry's semantic conventions 1.45
and of the OTLP mapping's fields, which a block stores as indexes. Nothing in it was selected for our generator, though events with other names gain nothing. Offline, a `fleet` block fell from 123.8 to 119.5 bytes per event.

`experiments/block-codec/run-cluster WORKLOAD RATE [PATCH]` at 320e2c4: per event, the median (worst) of three verified runs of 30 s without a switch.
Four clusters ran at the same time, on 8 vCPUs each of one AMD EPYC machine whose host was contended, and changed cores between rounds. Network bytes are those of
open loopback connections, without request bodies. Six samples were a third or more too low, probably because connections had closed, and are omitted.

| `fleet`, 100,000/s | CPU, µs | Network bytes | Disk bytes |
| --- | --- | --- | --- |
| Encoded on arrival, names as text | 34.8 (37.1) | 965 and 978 | 658 (663) |
| Encoded on arrival, standard names as indexes (shipped) | 35.2 (37.8) | 920 and 933 | 630 (630) |
| Small blocks as zstd frames, with those names as the dictionary | 35.4 (39.6) | 915 (927) | 629 (637) |
| Shipped, and merged at the writer | 35.1 (38.1) | 938 (949) | 634 (647) |

CPU does not separate the designs. The indexes save 4 to 5% of the bytes. zstd with the same names saves at most 1% more, and makes every reader decompress; its ingest role took
0.3 to 0.7 µs more in each round. Merging at the writer saves nothing, as the replay predicted, though a twentieth of the full rate gives it even less to merge.
