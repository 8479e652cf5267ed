# datafix-6: batches that were resent into a gap counted twice once the lost files returned

A model reviewing the manual found this: the [fix of datafix-1](bug-resend-of-damaged-batch-is-dropped.md) had added it there as an exception. On real processes, 30 of 60 events were resent
after `accept-data-loss`, the replica's directory was put back, and `COUNT` was 90.

## Cause

A writer stored the resend as a replacement, and nothing recorded which sequences it replaced. A data file has no batch IDs, so the repair filled the whole gap.

## Fix

Before a writer stores a replacement, or tells a lookup that the batch is lost, it adds the first copy's sequences to `replaced` in the partition's `replica-gaps` entry. That commit succeeds only while the
same entry lists them as `lost`. Queries omit `lost` and `replaced` from the files and report them as gaps, so a replica that has just filled a gap shows it only once its cache has the version that ends `lost`,
which has every resend. Nothing is erased, and the record applies to any disk, peer or backup. `restore --discard-log` keeps it. A lookup now carries the batch's event count, which gives the range.

If the writer crashes between the record and the append, the batch still counts as lost, so its next resend is stored.

## Rejected

- Never filling a gap that was declared lost gives up the events that nobody resent.
- Filling only around the resent batches needs a file for each range, and a rewrite of every directory that is put back whole.
- The first copy's range in the replacement's log record is exact, but after a change of the environment's partitions the replacement is in another partition, whose replicas cannot hide anything here.

## Cost

A resend into a gap waits for one commit, which concurrent ones share. It gets 429 without a controller quorum, and beyond 4,096 separate ranges in a partition. Returned events appear only once the controllers have recorded that.
A row group with omitted events is encoded anew for each query. The batch has moved to its resend: if that is refused and never repeated, or is lost in its turn, the first copy stays a reported gap.
A resend whose ID no writer knows any more is a new batch, as in K12 and K13.

## Tests

`GapPublisherTest.returningFilesAddNoBatchThatWasResent`, `ReplacementTest` and `RestoreTest.discardingTheLogKeepsOnlyTheGapsThatWereResent`.
