# opsfix-3, K20, K21, K22, K57, operator-8: Alerts judged incomplete data, and dropped notifications silently

**Found by** a model reviewing the documented limits, one testing restores, and one testing the fixes of rules. Each named test failed before its fix.

## opsfix-3: A new trigger fired on a partial window

Only counts and sums waited for a whole window. Now every calculation has the bounds within which more events could move it, and a formula
combines those by interval arithmetic. The earlier test of the operands' extremes was unsound for a formula that is not monotonic. Making sums wait too, because values may be negative,
was undone: `JobsIT` showed that a high sum over a long window then misses its alert. That case is open (`KnownAlertIssuesTest`). **Cost:** a new or restarted trigger on an average, a percentile or a ratio cannot fire for one
`time_range`, and is `incomplete` meanwhile. **Test:** `PartialWindowTest`. Six older test classes relied on the early firing in their set-up.

## K20: A trigger combined units

A subtotal had no unit. Each cell now has a hash of it, from version 4 of the job state, and a group with two gives no verdict. A refused calculation,
which used to resolve its alert for lack of a value, gives none either. **Cost:** 4 bytes for each cell with a unit. **Test:** `IncompleteValueTest`.

## K21: Limits that changed verdicts without a report

| Limit | Fix | What remains |
| --- | --- | --- |
| Evaluations an hour or 60 buckets late were skipped. | The bound is the memory that the worst case already took, so ordinary rules catch up on days. An SLO's period is now that of the evaluated second. An eviction takes a rule's backlog before its window. | Past that memory or 7 days, they are skipped with the warning `evaluations_skipped`. |
| A window had 1,000 groups. | The limit applies to each bucket. A sum already parsed that many in the worst case. The limit of remembered groups, which was silent, is reported. | A bucket's further groups get no verdict, and the rule is `incomplete`. Exact groups need unbounded memory (`KnownAlertIssuesTest`). |
| A percentile among trimmed magnitudes was wrong. | The bin to which trimmed weight moves records its page's distance from the center, so no format changes. Such a percentile gives no verdict. | The check is conservative beyond 63 powers of two. |

Not built: advancing the horizon during a backlog. Wrong clocks make that unsafe, and counting would have to wait for evaluation.
**Tests:** `DelayedEvaluationTest`, `IncompleteValueTest`.

## K57: Notifications were dropped

The limits of 32 for each channel and of one day are gone. A refused URL or password is retried, but yields to a later notification after 5 minutes: a
webhook that always answers 404 to resolutions would otherwise never get another alert. Other 3xx and 4xx stay final, because some recipients answer 302
or 409 to a request that they have processed. A full outbox drops superseded notifications first. No fix is possible for an unbounded outage; stopping the
evaluations instead would let one dead recipient silence the others. Every drop is counted in the rule's warnings. **Cost:** a dead recipient keeps up to
32 MiB, and is tried every 30 s, until it is removed. **Tests:** `RecipientOutageTest`; `StateLimitsTest` for the order of drops (written after the fix).

## K22: A late request fired a resolved alert at Alertmanager

A resolution now waits for a minute after a `firing` request that timed out, and stays in the outbox until it is repeated, so the next coordinator repeats it too.
No complete fix is possible, because Alertmanager cannot fence a sender and a delay has no bound. A lifetime of minutes, as Prometheus gives its alerts, would
turn each longer outage of the job nodes into a false resolution. **Test:** `RecipientOutageTest`; the rest is in `KnownAlertIssuesTest`.

## operator-8: No resolution after the loss of the job state

Open incidents were only in the log. `IncidentCopier` now copies those with webhooks into the metadata, and the empty state starts with their resolutions.
Continuing them instead was rejected: one that ended after the backup would hide the next. An incident that began after the backup is recorded nowhere.
**Cost:** up to two metadata transactions a second while alerts change. **Test:** `GapRecoveryTest`.
