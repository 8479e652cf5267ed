# logfix-3: `abandon` does not recover the batch IDs of earlier segments

A model testing the fixes of `abandon` found it. It is open.

**How it showed.** The query nodes were down during a handoff. All ingest nodes and two bookies' disks were then lost. After `abandon`, readers got the 63 surviving batches of the sealed segment, and their resends were stored again: 397 events for 334.

**Cause.** The new writer replays the log only if the lost writer's own segment has a prefix and no other is lost. [Keeping the records of a damaged segment](bug-abandon-misses-middle-record.md) exposed this, because they used to be given up.
An intact earlier segment on another cluster has the same result.

**Possible fix.** Replay every readable range of the route. We did not try it. Giving those records up again would be simpler, but would lose acked events to avoid duplicates.

**Test.** `AbandonmentTest.resendOfABatchInAnEarlierSegmentIsRecognizedAfterAllIngestNodesHaveRestarted` is expected to fail.
