# datafix-1: After a restore, the resend of a damaged batch is acked and not stored

A model testing the fixes of restores saw this once, without a control. It damaged one byte of a data file in both replicas and the backup, ran
`restore --discard-log`, and resent the batches with the same keys. The resends of the 10 lost batches got 200, and COUNT stayed at 0 of 30.

The likely cause, from the code: `BatchIdFiles.selectStoredIds` trusts the manifest, which still lists the damaged file. `abandon` uses the same filter.
It should offer only the IDs of verified files and intact blocks. That is untried, and no test shows the bug yet.
