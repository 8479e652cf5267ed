# senders-4: Rules differed from the manual at boundaries

**Found by** a model testing clients and connectors.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| An array and its JSON text were one group. | Both became the same string in the key. | The key tags JSON values. Older rules keep their keys, because a changed key would fire a false alert for the silent old group. | `GroupedAggregationTest` |
| A new rule was refused at half of a limit. | It had to fit one group's share. | It may exceed that if the total allows, from feature level 4. | `RuleStoreTest` |
| `budget_rate` did not fire at exactly its threshold. | Two roundings. | A value within 4 ulps of the threshold equals it, also for `exhaustion_time`. | `AlertEvaluationTest` |
| A new `SUM > N` fired before a negative value arrived. | See [opsfix-3](bug-open-limits-of-alerts.md). | Tried and undone. | `KnownAlertIssuesTest` |
