# Kafka engine

`kafka-fence.md` covers the fence and the topic layout. `kafka-stalls.md` continues the first two sections, and has the causes that they lack.

## Group commit

A broker serves one request of a connection at a time, and fsyncs that request's partitions one after the other. We tried these with
`experiments/log-engines/run` at 13 MB/s on 255 partitions, alternately, on one 8-core machine:

| Client | Ack p50, ms | Ack p99, ms | 85 takeovers, ms | Broker cores |
| --- | --- | --- | --- | --- |
| One producer, one request in flight | 754, 785, 581 | 1,268, 1,352, 993 | 2,102, 2,450, 1,723 | 1.9 |
| **Four producers, one in flight** | 276, 475, 345 | 696, 861, 646 | 799, 1,250, 1,241 | 3.2 |
| Four producers, five in flight | 299, 376, 270 | 561, 668, 532 | 1,466, 1,409, 1,251 | 2.8 |

Four producers halve the latency. We expected one request in flight to help too, because records would merge in the client. It did not: five
gave a lower p99 here, although the shipped variant always ran first after a broker's restart, and a single run on another machine had the
opposite order (487 against 661 ms). We kept one for its shorter takeovers.

## Failure timeouts

`FailureTimeouts` is the preliminary research's complete set. In its runs, partial sets let a new controller fence a healthy broker, and acks
stopped until the frozen zone returned. With the set we measured stalls of 2.4 to 2.8 s for one broker, and 1.6 to 3.7 s for a zone with 16
partitions (`KafkaIT`).

With 256 partitions the 5 s bound is missed. After about 3 s of failover, a takeover needs four appends in sequence (claim, open, header,
events), each a full fsync round of 0.3 to 0.5 s. Three frozen zones on one 8-core machine gave up to 8.8 s, with nothing lost. Dropping the
`OPEN` record would save one round, but that record is also what exposes a recreated topic.

On separate machines with TLS, a zone that was cut off was taken over after 3.8 s. But when the cut healed, producers timed out on the two healthy
brokers, acks stalled for up to 16.6 s, and they stayed slow for over a minute. That run is confounded, because one machine stayed unreachable after the heal. We then cut zones on three 8-core machines, one per zone, with TLS,
256 partitions and 5,000 to 15,000 events/s. We suspected the brokers' own connection timeouts of 10 to 30 s.

| Broker settings | Cuts | Stall at the cut | Stall after the heal |
| --- | --- | --- | --- |
| Shipped | 4 | 2.1 to 3.4 s | At most 3.3 s. In the two cuts that we traced, the broker rejoined 12 s after the heal. |
| `socket.connection.setup.timeout` of 1 to 2 s, `replica.socket.timeout.ms=2000` | 8 | 2.5 to 4.9 s | 6.6 to 14.9 s in five. The broker rejoined within 2 s. |

So the guess was wrong, and those settings were not shipped then; they do expose a fault of the same shape. Nothing was lost in any of these runs. Each long stall began
when the controller unfenced the returning broker, which it does without waiting for that broker's metadata to be current. In the one that we traced,
the broker's fetchers needed 10 s to reach their new partitions on one leader, without any error, and acks resumed once that leader's in-sync sets had grown.
`kafka-stalls.md` explains both, and similar timeouts are shipped now.

## A wiped broker

When no replica is eligible, Kafka's controller elects the last known leader even with unclean election off (`PartitionChangeBuilder`), and a wiped
static voter votes at once. So the launcher uses the bookies' disk counter, and keeps a stale node down until two other controllers have all metadata and
two other replicas of each partition are in sync. The cost: after a crash of all brokers plus a wipe, partitions may wait for an operator.

## First comparison with BookKeeper

This predates the bookies' own journal and the changes of `kafka-stalls.md`, and was not repeated.

`experiments/log-engines/run` drives 255 segments with 13 KB batches and one reader each. Three servers, three controllers and the client
shared one 8-core AMD EPYC virtual machine and one disk, without TLS. Each cell is the median and the worst of three alternating runs of 10 s.

| Measure | BookKeeper | Kafka |
| --- | --- | --- |
| Ack p50 at 13 MB/s, ms | 4 / 5 | 345 / 475 |
| Ack p99 at 13 MB/s, ms | 22 / 24 | 696 / 861 |
| Ack p99 at 26 MB/s, ms | 27 / 28 | 747 / 908 |
| Server cores at 26 MB/s | 1.5 / 1.7 | 2.7 / 2.8 |
| Longest ack, one server frozen, ms | 29 / 32 | 2,658 / 2,754 |
| Longest ack, one server killed, ms | 34 / 35 | 2,537 / 2,590 |
| Longest read, one server frozen, ms | 171 / 175 | 2,279 / 2,301 |
| 85 takeovers at once, one server frozen, ms | 521 / 555 | 931 / 1,164 |

Neither engine's peak throughput was measured. In single runs on a shared 32-core machine, three bookies carried 130 MB/s (about one million
events/s) with a p99 of 67 ms, and three brokers 39 MB/s with 487 ms.
