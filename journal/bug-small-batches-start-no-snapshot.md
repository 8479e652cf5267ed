# K35: a burst of small batches started no early snapshot

It was recorded with the [early snapshot](evacuation.md). The log is trimmed only to its last snapshot, and a full disk accepts no new one.

**Cause.** The threshold was 1 KiB for each batch ID in the window, including the burst's own, so smaller batches never reached it.

**Fix.** The threshold counts the IDs of the previous snapshot. The released log must still be four times the size of the next one.

**Cost.** A few more snapshots at the start of a burst.

**Test.** `DeduplicationTest.burstOfSmallBatchesCanBeTrimmed`.

**What remains.** The records after the last snapshot still cannot be trimmed from a full log; `logThatFillsBetweenTwoSnapshotsCanBeTrimmed` is expected to fail. Nothing is lost, and more disk space or a fallback ends the wait.
A fix needs a reserve for snapshots in each engine, and was not tried.
