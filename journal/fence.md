# Handoff, fence and failure detection

## Problem

A writer that is frozen across a switch must not get an ack for a record that no reader will read. A planned move must add
at most 100 ms to an ack, and the loss of a zone that holds the ZooKeeper leader must stall acks for less than 5 s.

## The fence

These options and figures are carried over from the preliminary research on Kafka; we did not measure them again.

| Option | Evidence | Verdict |
| --- | --- | --- |
| A marker alone | Lost 728 to 966 acked records per run | Wrong |
| A change of topic configuration or ACL | Took effect within 105 ms, but reaches brokers asynchronously | Not a proof |
| Transactions | A commit takes 10 to 59 ms against 3 ms, and a zombie can win the producer epoch back | Needs extra rules |
| Offset grants to many writers | Correct in 34 cutovers, but no group commit, and every consumer must deduplicate | Dropped |
| One writer per segment, fenced by the log | No violation in bounded models | Chosen |

So a handoff needs no fence: the only writer writes the marker itself. A takeover fences. The engines' fences are in
`bookkeeper-engine.md` and `kafka-fence.md`. Without the fence, or with batches in the successor before the marker is
confirmed, the simulation fails (`testing/broken-builds`).

## Decisions

- **The successor gets no snapshot before the marker**, unlike in the first design. The writer keeps its state in memory, and
  the old segment stays until a later snapshot releases it. A header after the route update proves the successor writable.
- **The receiver drives a move between nodes.** It is a standby already, so it knows when it is warm. One call seals the old
  segment and returns the last IDs. If the reply is lost, an ordinary takeover finishes the move.
- **Heartbeats carry the standby's state.** A standby that tails the log would read every byte once more, to learn 16 bytes
  per batch. No standby at all would replay about 20 MB for each of 85 partitions (computed, not measured).
- **Silence counts only while the observer runs**, at most 150 ms per tick, so a node's own pause suspects nobody.
- **Silence counts only against a writer that was heard before.** Otherwise the log must have stopped growing too. Under a
  one-way cut between ingest nodes this gives one takeover (`TakeoverTest`); the plain rule would give one per timeout.
- **One thread runs all of a node's writers.** The plan was several. Three nodes took 102,000 empty batches/s from one
  client, five times the fleet workload's request rate, and the `log` and `writer` modules were 6% of an ingest node's CPU
  under that workload. One loop needs no locks and no fan-out of batched calls.
- **A later standby counts its delay from its first successful route read.** At first it counted from the silence. The delay
  then ran out during a ZooKeeper election, and both standbys ran every takeover up to the last compare-and-set.
- **A takeover creates its segment during the fence.** Runs on Kafka were too noisy to show a gain: 4.2 and 4.3 s before, and
  5.0, 4.3 and 2.9 s after, while steady acks had slowed from 0.25 to 0.65 s. It stays because it removes two serial steps.
- **Producers look up a new writer on their append connections.** With a method of their own, one stall made 200 ingest nodes
  open about 17,000 more TLS connections.
- **A node asks about six standbys per lookup round.** It used to ask all, every 150 ms: up to 118,000 calls/s among 133
  survivors (computed), while the route cache gives the same answer within 50 ms.
- **A later standby waits 5 s instead of 1.5 s for a first one that answers.** On saturated machines the short delay ran out:
  170 fences for 88 takeovers. A longer fixed delay would have slowed the case of two dead nodes.
- **The controller leaves a partition's standbys alone until one has taken over.** Rebalancing after 4 s could replace them by
  nodes without state, which wait another 2.5 s. We found this by reading, and did not see it in a run.
- **A takeover survives the removal of old segments.** A new controller leader trims just then, and 7 of 95 takeovers started
  again, which cost up to 0.6 s. The model's route never had the removed segments.
- **A node that hears neither the controllers nor the writers of two zones for 2 s suspects itself.** It then takes over only if
  the log has stopped. One that follows writers of a single zone cannot tell, and may still fence them after a short cut.

## Overload

`baton demo --partitions 256` on two cores of a busy machine, one run each. All three failed the time bounds.

| Failure detection | Result |
| --- | --- |
| A fixed 1 s of silence | The nodes fenced each other; a stall of 46 s |
| Slower while the node's own ticks are late | No better: 42 s. The ticks seem to stay punctual while network threads are seconds late |
| Slower, up to twelvefold, while answered heartbeats take over 50 ms on average | No takeover; a stall of 8.8 s |

## Stalls

`experiments/writer-stalls` on BookKeeper, 256 partitions, on a 32-core machine with a load average of 40 to 180. The longest
ack in each of three rounds, in ms:

| Version | IDs per window | Steady | Handoffs | Leader's zone frozen | Writers move back |
| --- | --- | --- | --- | --- | --- |
| First | 72,000 | 23, 16, 30 | 208, 64, 267 | 5,527, 5,447, 5,535 | 49, 388, 226 |
| Speculative recovery reads | 500 | 62, 63, 21 | 78, 77, 64 | 2,113, 2,191, 1,653 | 54, 106, 46 |
| Also bursts, and creation during the fence | 72,000 | 45, 31, 76 | 420, 84, 125 | 3,661, 1,801, 2,003 | 411, 133, 110 |
| Also no competing standbys, and paced rebalancing | 500 | 84, 128, 83 | 122, 58, 50 | 1,780, 1,476, 1,582 | 99, 32, 94 |

In the round of 3,661 ms, ZooKeeper was unavailable for about 2 s.

With the metadata gateway, on an idle 8-core machine and with 72,000 IDs per window, the freezes stalled for 1,359, 1,219 and
1,156 ms. That run had six ingest nodes, of which one was frozen with the leader's controller and log servers.

## Not done

A writer that answers heartbeats keeps its partitions, however slow its appends are. Moving partitions by latency would shift an
overload from node to node, and we had no run at peak load in which to test a rule against that.
