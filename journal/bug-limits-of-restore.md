# K10, K30, K33, K37, K38 and K41: what remains of the limits of controllers and restores

Models listed these from the manual and the journal. Each was checked against the code again.

| ID | Result | Test |
| --- | --- | --- |
| K10 | Open, and narrower. With the log's disks lost, unflushed events have no other copy. With the log intact, `--discard-log` is needed only if a route or key changed after the last copy, and now only if no controller that had it survives either. | `MetadataIdentityTest.routeTakesEffectOnlyOnceACopyHasIt`, expected to fail |
| K41 | No complete fix. A backup is the same whether or not a key was revoked after it, so a restore from it alone cannot tell. Revoking all keys would stop every customer's ingest, and cannot repeat a deletion. Any surviving controller or query node now supplies the later changes. | `RestoreTest.restoreOfABackupKeepsALaterRevocation`, expected to fail |
| K33 | No fix found. A volume snapshot and a controller that was down since then have exactly the disks of two controllers that stopped at that moment, which must form a quorum. Empty controllers without other nodes are exactly a first start. The nodes refuse both results. | `ControllerStartTest.volumeSnapshotFormsNoQuorumWithALaggingController`, expected to fail |
| K30 | Holds by design: a new writer needs a compare-and-set, and so a quorum. | None |
| K37 | Fixed earlier, by the code: `GuardedQuorumPeer.setCurrentEpoch` halts after that error. The fault was not injected again. | `DamageMatrixIT`, if it selects that file |
| K38 | Fixed earlier, by the code: `TreeReader` refuses every read once a replay may have applied uncommitted transactions. | `GuardedTreeTest` |

A complete fix of K10's second case is a synchronous copy: a route takes effect only once a query node has synced it. That was not attempted. Every takeover would then need a
query node, and ingest must continue without any.

The same delay leaves one silent case. If all nodes crash within about 150 ms of a change of a route, and all controllers that had it lose their disks, no node has stored the
change. The restore then omits the events that were acked since. Only a search of the log servers for unlisted segments would find them.
