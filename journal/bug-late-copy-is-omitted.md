# recovery-5: queries omitted the events that a lost query node brought back

A model testing backups widened an environment after a backup, restored with `--lost`, and then started that node. It got 170 of 300 events.

## Cause

The restored environment lacked the second partition. Only nodes that `restore` had marked added their partitions to the environments.

## Fix

Old events reach the cluster only through the start of a node. After a restore that discarded the log, a starting node therefore scans every replica that has not flushed
since, also its unlisted files, and commits the partitions before it serves them. The same commit extends the datasets' deletions since the restore to those partitions;
otherwise the fix would have brought deleted events back.

## Cost

Each start reads the indexes of the partitions that have been idle since the restore.

## Test

`ReplicaHostTest.nodeThatMissedTheRestoreAddsItsPartitionsToEnvironmentsAndDeletions`.
