# K2: `abandon` took unreachable nodes for stopped ones

This also covers K13 and core-4. K2 and K13 were documented after fault runs, and a model testing the log's core found core-4. All three remain known issues, the first two narrower.

**How it showed.** A writer that keeps its log cluster and clients behind a cut acks into the abandoned segment (K2). A replica behind a cut has events whose IDs are removed, so their resends are stored twice (K13).

**Cause.** The command ignored every node that was down.

**Fix.** It refuses while a lost writer or a replica neither answers nor has its connection refused. `--assume-stopped` ends that wait.

**Cost.** If the node's machine is dead, the operator needs that option.

**Test.** `AvoidableLossTest.refusesWhileAWriterOrAReplicaMayRunBehindACut`.

## What remains

Each has a test in `AbandonmentTest` that is expected to fail.

- **K2**, if the operator is wrong or a firewall rejects the connection. Only the writer could prevent that, by not acking while it hears no controller and no standby. It cannot tell that from their failure, in which ingest is promised to continue.
- **K13**, if every process that knew the IDs has restarted, or a stopped replica had not published its last flush. Storing 15 minutes of IDs with each flush would fix the first case. That changes the replicas' format, and was not tried.
- **core-4.** If a consumer or the jobs had read a lost batch and no replica had, its resend must be stored for the queries, and they get it again. Keeping the ID would turn the duplicate into a loss.
  The resend's record could carry its former sequence, so that a reader skips it unless its own gap has that sequence. That changes the log's format, and each reader must store its gaps. It was not tried.
