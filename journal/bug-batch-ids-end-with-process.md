# K13, operator-8: a replica kept a batch, but not its ID

Fault runs showed K13, and a model testing the operator's tools found operator-8. If the log was lost and all nodes had restarted, the resend of a batch in a replica's files was stored again.

**Cause.** Outside the log, the IDs were only in memory.

**Fix.** Before a flush commits, `FlushedBatchIds` syncs its IDs to a file of their own. `abandon`, backups and restores get them with those in memory.
Putting them in the data files would have carried them through every merge, although they expire in 16 minutes. A node serves an ID only if its manifest has the events, because a crash between the two writes would otherwise make the writer drop the resend of a lost batch.

A stopped query node cannot offer its IDs, nor a flush that it had not published, so `abandon` now refuses until it runs or `--assume-stopped` names it (`AvoidableLossTest`).

**Cost.** Two more fsyncs per flush, in parallel with its writing, and 17 bytes per batch for 16 minutes. A failed write is only logged. A replica that is copied from its peer does not get these files.

**Tests.** `AbandonmentTest.resendOfASurvivingBatchIsRecognizedAfterAllNodesHaveRestarted` and `BatchIdFilesTest`. Their expected failures had no replica that flushed, so both gained that step.

## Why the rest has no fix

A resend arrives while the only disk that may have its batch is out of reach. In one run that disk has the batch and returns; in another it never does. The writer sees the same in both. Dropping the resend loses an acked batch in the second run,
and storing it gives a duplicate in the first. Waiting is what the command does until `--assume-stopped` ends it. Discarding the returning disk's events would avoid the duplicate, but destroy the only copy of those that nobody resent.

This does not cover a partition whose two replicas both got new disks within 16 minutes. A copy could carry the IDs, which we did not build.
