# Stalls and ack latency on Kafka

## Problem

With 256 partitions, a zone fault stalled acks for 8.8 s, a returning broker for up to 16.6 s, and ack p99 was about 750 ms
(`kafka-engine.md`). We reproduced this on the machines of `docs/log-engines.md`, merged the nodes' logs into timelines, and read the
source of Kafka 4.4.0. All figures are ours and from single runs; the machines' speed varied by up to a factor of two.

## A returning broker

Three network cuts, with the brokers' connection timeouts at 1 to 2 s, stalled acks for 19.7, 7.0 and 15.4 s **after the heal**.

| Time after the heal | Event |
| --- | --- |
| Under 1 s | The broker opens a new connection to the controller, which unfences it. Acks stop. |
| 13 s | Its fetchers get their first replies. They had waited on their old connections, about as long as TCP's retransmission backoff predicts. |
| 15 s | It has caught up. Acks resume. |

`Partition.maybeIncrementLeaderHW` waits also for a replica *outside* the in-sync set, if its broker is unfenced and it was caught up
within `replica.lag.time.max.ms`. The default is 30 s; we set 1.5 s. A zone's return now stalls acks for at most 1.3 s.

That exposed a second fault. Some 20 s after a heal, when partitions moved back to the ingest node that had been cut off, a few of them
stalled for 7.7 to 9.1 s. Brokers refused their batches ("Invalid sequence number for new epoch") until the delivery timeout: a producer whose
batches had expired did not restart those partitions' sequence numbers at 0. We did not find the faulty line. `ProducerPool` now replaces a
producer after any failed send, and the same four cuts no longer show it. In the faulty run, a later kill also delayed three takeovers to 6.2 s on such a node.
We attribute that to the same cause, but did not keep the brokers' logs of it.

## Failover

In one frozen zone the brokers had new leaders after 1.5 s, but the last takeover ended after 3.9 s. A Kafka client refreshes its metadata only
when a request or a connection attempt fails, and a takeover met that delay twice: in the producer, and then in the idle consumer. Metadata is now at
most 250 ms old, and a fence connects the consumer while its claim is in flight. Also, one broker inherited all 86 partitions, and fsynced
their leader epochs sequentially (0.26 s); now two do. We did not measure these changes separately.

| Cut of the KRaft leader's zone | Stall, s |
| --- | --- |
| Before | 4.5, 4.7 |
| After | 3.5, 3.2, 2.8, 3.3 |

The target of 3 s is missed in that case. The election takes 0.4 to 1.2 s, and the new controller then grants a full session timeout of 1.25 s.
We did not try a shorter one, because the preliminary research saw healthy brokers fenced at 1 s.

**A mistake of ours.** For 45 minutes `metadata.max.idle.interval.ms` was missing from `FailureTimeouts`. KRaft's long poll is fixed at 500 ms,
above our request timeout of 300 ms, so an idle quorum's fetches timed out, a new leader resigned, and a stall took 4.7 s. A test now
compares the settings with the manual.

## Ack latency

Writers and Kafka's leaders were both placed by partition modulo 3. So each ingest node sent everything to one broker over four connections, and a
broker fsyncs one connection's partitions sequentially. Leaders are now shuffled, and appends rotate over the producers.
Each cell is the range over windows of 10 s at 50,000 events/s.

| Leaders | Producers | Fetchers | Acks over 100 ms | Over 250 ms |
| --- | --- | --- | --- | --- |
| In rotation (two runs) | 4 | 8 | 33 to 52% | 0.8 to 12% |
| Shuffled | 8 | 8 | 0.3 to 2% (13% in the profiled window) | 0 (0.3%) |
| Shuffled | 4 | 8 | 1 to 7% | 0 |
| **Shuffled** | **4** | **4** | 0.2 to 2% | 0 |
| The same at 476aec2, for 230 s | 4 | 4 | 0.2 to 69%, median 6% | 0 in 19 windows; 1 to 11% in 4 |

We expected more fetchers to help. But a profile put only 12% of a broker's CPU in flushes, and most of the rest in requests and the compiler.
At 200,000 events/s, 7 to 45% of acks took over 250 ms, with 4 or 8 producers, and `index.interval.bytes=65536` changed nothing.

Not built: one Kafka partition for all segments of a writer node. It would need three fsyncs per node instead of per partition, but each reader would
fetch all of that node's records.

## Final run

At 476aec2, with TCP CUBIC (BBR in most earlier runs): ten zone faults, median stall 2.7 s, worst 3.3 s, three over 3 s. `baton verify` checked 599,018 events and
found no violation. No cut was mid-switch or one-way, and none hit both leaders at once.

`KafkaIT` (16 partitions) ran on three 7-core machines, with `-XX:ActiveProcessorCount=8` so that it enforces the time bounds. At dc8168d it failed on two
(5.4 and 6.0 s), because a standby that had just resumed delayed its takeovers. With the fix of ecbbfee, the Kafka target passed 3 of 3 runs and the BookKeeper
target 6 of 6. The worst stall was 4.7 s.

## Full disks

A broker halts on any I/O error in its last log directory. If two do, KRaft loses its quorum and nothing can be trimmed. So writers ask the
brokers for their free space (`DiskReserve`), which works on users' clusters too. Refusing at the first full disk would keep every broker running, but let one
zone stop ingest. At 37adb3c, under load, with only time bounds violated:

| Fault | Result |
| --- | --- |
| The log fills all three disks | Refused at the reserve; no broker exited; acks resumed 4 s after space was freed |
| One disk filled at once | That broker exited; a stall of 2.1 s |
| All three filled at once | All exited; acks resumed 17 s after their restart |
| All brokers killed | Acks resumed about 20 s after their restart |
