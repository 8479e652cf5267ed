# Checking the promises from outside

The checker (`verify`) and the benchmark (`bench`) were written from the public API alone, and import nothing of the
server but its JSON and error helpers. All figures here are our own. They come from a 32-vCPU machine that other
builds and clusters kept at a load average of 30 to 200, so the times are upper bounds.

## Telling a stalled partition from a frozen entry node

A batch that is sent to a frozen ingest node waits for as long as the freeze, although its partition may be healthy.

| Option | Result |
| --- | --- |
| Time each attempt | Reasoned only: every freeze over 5 s would be a false violation |
| Retry after a timeout | Reasoned only: a short timeout cancels requests that a healthy node rightly holds, and a long one is added to the stall |
| Keep the attempt open, and add one through another zone every 250 ms | Worked, but tripled the probes' load exactly when the cluster was slow |
| The same, but wait 1 s if the node has answered anything meanwhile | Chosen |

Retries could hide a node that refuses alone, so each node's own longest stall is reported too, and `ZoneFaultIT`
asserts it for the nodes that had no fault.

## Verifying 300 million events

Exporting and comparing 145,000 events from two replicas and a consumer's file took 8 s, so a full comparison would
take hours. Counts alone let a loss and a duplicate cancel. Each event therefore carries a 24-bit hash of its ID, whose sum
is exact even in a double, and one query per environment compares it with the acked batches: 30,000 environments with
1 million events took 15 s. Order is checked on a sample and on the probes of every partition.

For the 25,000 rules, the generator counts events by service, route, status class and duration class. Any rule's
expected count is then a sum of counters, and the cost per event is one increment. The price is that rules filter only
on those four fields.

## The generator

Encoding straight into protobuf costs 2.4 µs per event, and gzip level 1 another 7 µs (wall time, one thread). We had
planned byte templates with patched values, but they could save at most a quarter, and would fix each value's length.
Level 1 gives 204 bytes per span in batches of 100, so `gunzip_us_per_event` is not comparable with a unit measured on
bodies of the default level (140 bytes per span in the preliminary research, on other data).

## Does it catch anything?

`baton demo` on a build with `testing/broken-builds/no-deduplication-across-epochs.patch` failed, and named a
duplicate with its acks in epochs 1 and 2. The other broken builds were not run under the checker.

`RandomFaultIT` found no violation in 25 rounds of overlapping faults on BookKeeper (seed 11, with 30 switches, 20 aborts
and 17 rollbacks requested), nor in 14 rounds between BookKeeper and Kafka (seed 12).

`BacklogIT` takes the peak rate from a saturated cluster, which understates it: one run measured 22,000 events/s, and
then worked off its backlog at about 41,000.

## What went wrong

| Symptom | Cause | Fix |
| --- | --- | --- |
| The first run over TLS showed a 17 s stall and 4,130 unanswered probes, but no refusal | Inferred, not profiled: with HTTP/1.1, each slow answer opened another connection, and the handshakes slowed the client further | Probes use HTTP/2 over TLS and start one by one, and generators open their pools first. The longest probe then took 0.3 s, with fewer environments. The three changes were not timed apart |
| On 2 cores the demo failed with a 12.7 s stall | The idle cluster took 1.1 to 1.5 cores there, and 100 probes/s with retries took the rest | Probe and event rates fall with the square of the core count, and retries spare live nodes: 1.0 s, and 109 s in all. Not timed apart |
| At 300 events/s the demo sent 3 events, and passed | The ramp divided the first random gap by 0.05, which skipped the whole run | Arrival times are mapped through the exact inverse of the ramp |
| With the ZooKeeper leader's zone frozen, `ZoneFaultIT` measured a 5.6 s stall | Fencing waited for reads from the frozen bookie; see [the engines' bugs](bugs-log-engines.md) | 1.7 s after that fix |
| In one of two runs of `BacklogIT`, probes were held for up to 6.8 s after the ingest nodes had resumed | About 2 s after the resume, with their sockets full of old requests, the nodes suspected each other and took over 10 of 16 partitions | Belongs in the writers' failure detection. The test was left as it is |

With 256 partitions on 2 cores of that machine, the demo kept every event, but missed the time bounds: the starved
controllers lost their quorum, and the ingest nodes took over each other's partitions for 46 s.

## A wrong peak rate in `BacklogIT`

One run of `BacklogIT` never acked its backlog. The test divided the events of an interval by the time
that replicas took to apply them. In that run the replicas began 52 s behind and caught up, so it divided
about 62 s of acks by 10 s, and took the peak to be 132,000 events/s; the cluster had acked about 22,000.
The load that followed was a permanent overload instead of 70% of the peak. The test now divides by the
longer of the two durations. Its fraction, stall, bounds and assertions are unchanged.

An engineer who had not made the change confirmed the cause from the log, and named a weakness that
remains: a saturated cluster can ack less than its highest sustainable rate, so the load may be well
under 70% of that. The next run measured 40,262 events/s, and acked its backlog in 10 s. During the failed
run's deliberate overload, three partitions were also taken over from live writers.
