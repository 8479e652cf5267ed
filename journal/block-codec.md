# zstd against LZ4 for blocks

## Problem

Compression costs CPU once at ingest and again in both replicas' merges. It saves bytes on about eight network transfers (forwarding, three log copies,
four readers), on three log disks, and for good on two replicas.

## Measurements

Ours, from `experiments/block-codec/run 100 1000`: thread CPU time per event, median (worst) of 31 alternating passes, on a machine with a load average over 100.

| Batch | Codec | Build ns | Merge ns | Build and two merges, ns | Block bytes | Network bytes, eight transfers | Replica bytes, both |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100 | zstd 1 | 2,260 (2,991) | 873 (1,052) | 4,006 | 124 | 992 | 218 |
| 100 | zstd -1 | 2,295 (3,165) | 749 (952) | 3,793 | 141 | 1,128 | 240 |
| 100 | LZ4 | 2,053 (2,863) | 682 (893) | 3,417 | 148 | 1,184 | 256 |
| 100 | none | 1,498 (2,647) | 603 (809) | 2,704 | 230 | 1,840 | 410 |
| 1,000 | zstd 1 | 2,668 (3,259) | 651 (1,105) | 3,970 | 108 | 864 | 212 |
| 1,000 | zstd -1 | 2,534 (3,726) | 602 (779) | 3,738 | 121 | 968 | 238 |
| 1,000 | LZ4 | 2,387 (3,103) | 562 (642) | 3,511 | 128 | 1,024 | 250 |
| 1,000 | none | 2,075 (2,902) | 549 (626) | 3,173 | 214 | 1,712 | 410 |

The sums are computed from the other columns. The preliminary research had found the same 19% in size.

## Decision

zstd level 1. LZ4 saves 0.5 to 0.6 µs per event in codecs, and adds 19% to every transfer and every disk. Those 192 extra network bytes cancel the gain
if moving and storing a byte costs 3 ns. Disk bandwidth was also the scarce resource of log servers and query nodes on the separate machines, and
cross-zone traffic is billed. Level -1 loses most of the size advantage and gains little.

## On a running cluster

`experiments/block-codec/run-cluster WORKLOAD RATE [PATCH]` at 320e2c4: per event, the median (worst) of three verified runs of 30 s without a switch.
Four clusters ran at the same time, on 8 vCPUs each of one AMD EPYC machine whose host was contended, and changed cores between rounds. Network bytes are those of
open loopback connections, without request bodies. Six samples were a third or more too low, probably because connections had closed, and are omitted.

| Workload | Codec | CPU, µs | Network bytes | Disk bytes |
| --- | --- | --- | --- | --- |
| `uniform`, 150,000/s | zstd (shipped) | 19.3 (19.5) | 860 (one run) | 609 (624) |
| | LZ4 | 18.7 (19.2) | 957 (one run) | 663 (682) |
| `fleet`, 100,000/s | zstd (shipped) | 34.2 (35.1) | 936 (943) | 643 (644) |
| | LZ4 | 33.3 (35.5) | 1,003 (1,024) | 704 (708) |

On loopback LZ4 does save CPU: 0.9, 0.2 and 0.5 µs in the pairs of `uniform`, and 0.9, -0.3 and 0.2 in `fleet`. It adds 7 to 11% to network and disk bytes, less than
before because `DigitCodec` now takes part of the text. Our separate machines spend about 10 ns on each network byte, so by estimate those 70 to 100 bytes
cost more than LZ4 saves. zstd stays.

An earlier series, before `DigitCodec`, gave 19.4 against 19.1 µs and 847 against 1,013 network bytes in `uniform`. We discarded its `fleet` runs, because 14 of 18 were not verified.
That commit had the bug in [bugs-store.md](bugs-store.md); the script did not yet print the reasons.
