# rulefix-2, rulefix-3: Edits did not apply to queued notifications and overdue evaluations

**Found by** a model testing the fixes of rules; the third was its lead.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| rulefix-2: A webhook answered 401. After the rule got the new password, the refused resolution never arrived. | A queued notification has its own copy of the URL. | An edit rewrites the queued notifications of an equivalent recipient, in order. | `RecipientOutageTest` |
| rulefix-3: A trigger that was disabled and enabled during an outage of the job nodes fired for the disabled time. | The metadata has only a rule's last revision. | A rule stores the times of its last eight such changes, and overdue evaluations in between fire nothing. | `DelayedEvaluationTest` |
| `GET` returned the previous definition while an edit waited, so a client that read, changed and saved the rule undid that edit. | The definition came from the job node. | It comes from the controllers, with `"active": false` until the jobs run it. | `RuleApiTest` |

**Cost.** A `GET` reads the metadata, and waits up to 2 s for controllers that have just failed. The first two need feature level 4.

**What remains of rulefix-3** (`KnownAlertIssuesTest`). Of several other edits during one outage, only the last is applied, so the time between them is judged by the definition before the
first. A full fix needs every revision in the metadata, at 32 KiB each. Skipping that time was rejected, because a small change of a threshold would then lose true alerts.
