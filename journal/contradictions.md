# Contradictions in the manual of d2bc3f6c

A model that listed the manual's promises found 14 places where two pages disagreed. For each, the code decided which page was right.
Where the product breaks the stronger statement, that statement stays, and the difference is a bug.

| No. | The disagreement | Outcome |
| --- | --- | --- |
| 1 | The time bounds hold with a zone killed, but runs measured 5.5 to 23.1 s | The promise stays. The runs are K44 and K45, which repeat as history-3 and history-4. |
| 2 | Load alone causes no takeover, but one run had 1,200 | The promise stays; the run is K25, which repeats as history-2. A log cluster that cannot carry a load that another can counts as slow, and is left on purpose. |
| 3 | Notifications arrive at least once, but can be dropped | The promise stays. It was weakened for a while, and has its released wording again. What remains of the bug is K57. |
| 4 | Rules skip nothing, but may miss events after `abandon` | K15 and K16 are fixed. Rules now miss only events whose loss an operator has accepted. |
| 5 | Consumers miss events only after `abandon`, but `accept-data-loss` on Kafka left no gap | K7 is fixed: such a partition waits for `abandon`. |
| 6 | No request waits for a controller, but a partition without a writer does | `architecture.md` described the path of a request, and now says so. The wait is K30. |
| 7 | Two pages omitted what an evacuation needs | The promise stays. A lost quorum is a fault of two zones, which has its own row in the fault model; the wait is K30. Feature level 1 keeps the behavior of 0.1.0 (K59). |
| 8 | A revocation returns once no node accepts the key, but a cut-off majority still did | The revocation no longer reports success there (limits-5). The rest is K40. |
| 9 | 429 means "not stored", but a stored batch's resend can get it | Both are true of one attempt. `AppendEndpoint` looks for the ID before it throttles, so only a refusal before decoding meets a resend, and it stores nothing. |
| 10 | Ingest errors were shown without `code`, and 408 had none | `HttpErrors` always sent the code; the examples were wrong. |
| 11 | A busy switch takes 35 s, or 41 to 82 s | 35 s is the pacing's minimum; the others are measurements. |
| 12 | Replicas are re-created after 30 s, or after minutes | It starts after 30 s. |
| 13 | Preflight requires `min.insync.replicas=2`, or accepts 3 | `KafkaHealth` accepts 3, which a reassignment needs. |
| 14 | An ingest node uses half its heap outside the heap, or up to 80% | The sizing advice was too low for replicas that lag. The JVM limits direct memory to the heap's size. |
