# K20, K21, K22, K57, operator-8, opsfix-3: Limits of alerts that remain

**Found by** a model reviewing the documented limits, one testing restores, and one testing the fixes of rules. `KnownAlertIssuesTest` and `GapRecoveryTest` show each as an expected failure. No fix was built for any.

| ID | Cause | What is possible |
| --- | --- | --- |
| K20 | A trigger's subtotal has no unit. | Store a hash of the unit in each bucket, and report two as `incomplete`. |
| K21 | Windows have bounded memory, and an evaluation waits until the jobs have read a partition's whole backlog. | Exact groups and percentiles need unbounded memory. Skipped evaluations could be avoided if a backlog's commits advanced the horizon by append times, which wrong clocks make unsafe. |
| K22 | Alertmanager applies requests in the order of their arrival, and cannot fence a sender. | No complete fix. Logging the repeated resolution would make its minute a bound. |
| K57 | The outbox is bounded, and a recipient's outage is not. | No complete fix. Each channel's latest notification could be exempt. |
| opsfix-3 | A new trigger judges every calculation other than a count or a sum on its partial window. | `MAX` and `MIN` could wait unless more events cannot change the verdict, except in version 1 of the state. |
| operator-8 | Open incidents exist only in the log. | A copy in the metadata would cover those that began before the backup, but no later one. Resolving every alert after a loss would send resolutions for alerts that never fired. |
