# A fence on Kafka

## Problem

Kafka has no seal and no conditional append. A takeover must stop a writer that may be frozen, and learn the segment's final end.

## Options ruled out by the preliminary research (its figures)

| Option | Evidence |
| --- | --- |
| A marker alone | Lost 728 to 966 acked records per run |
| A topic setting or an ACL | Effective within 105 ms, but brokers learn of it asynchronously |
| Transactions | 10 to 59 ms per commit against 3 ms; a zombie that calls `initTransactions` last wins |
| Offset grants | Correct, but no group commit |
| Chained records with an unconditional claim | A duplicated claim revived a fenced writer in a model |

## Where segments live

A topic per segment makes the fence trivial to reason about, but creating one took 1.1 s, and 256 took 3.5 s (research). A zone
failure already costs Kafka about 3 s of the 5 s allowed. So all segments of a partition share one Kafka partition of one topic, and a
takeover creates nothing in Kafka. The starting design had one current writer token per log. That cannot express a pending successor
beside its predecessor, or two contenders for an epoch, so each segment is a chain of its own and its ID is the token.

## One change to the rule

In the starting design readers skip invalid records, and the chain goes on. Then a reader that starts at an arbitrary offset cannot
tell a duplicate from a new record without state, and checkpoints would have to carry engine data. We let any record that does not
continue the chain end it, like a claim. Every record of a segment below a confirmed end is then valid. The price is a takeover
after a duplicate, which the idempotent producer makes rare.

Each record also names a confirmed predecessor, as BookKeeper's entries do, so a fence reads only the tail.

## Checks (ours)

- `testing/model/kafka_fence.pml`: no violation in 768,060 states. Four broken variants each give one: acking without reading the gap, skipping
  earlier claims, trusting the last record, and honouring another segment's claim.
- `FenceSimulationTest` runs the production classes for 20,000 seeds with lost, delayed, reordered and duplicated records and claims.
  It has found no bug in them; `testing/broken-builds/kafka-no-fence.patch` shows that it can.
