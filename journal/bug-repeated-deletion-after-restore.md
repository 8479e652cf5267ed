# tools-4: after a restore, the repetition of a lost deletion got 404

A model testing the operator's tools restored a backup from before a dataset's deletion, beside one replica that had already erased it. The manual says to repeat the deletion,
but the controller asked that replica, and found no such dataset. The other replica kept the events for good.

In a cluster whose log was ever discarded, a deletion that finds no events is now recorded, with the existing warning to check the name. The cost is that a misspelled name gets no 404 there.
Until the repetition the two replicas still differ, which belongs to K41. Storing applied deletions in the manifest would end that only where such a replica survives, and was not built.

The test is `DatasetDeleterTest.recordsADeletionAfterARestoreAlthoughOneReplicaLacksTheDataset`.

`RepairLimitsTest.replicasAgreeAfterARestoreOfMetadataThatLacksADeletion` shows the difference, and is expected to fail. Two designs were worked out, and neither was built:

- The surviving node records the deletion again. That erases the backup's events although the operator gave up that node's changes with `--lost`, perhaps to undo this very deletion.
- The surviving replica copies its files from its peer again. That loses nothing, and is the one to try. It needs a stored list of applied deletions that peers can compare, or two
  survivors would copy their whole history from each other.
