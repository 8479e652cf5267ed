# Ingest nodes passed `/readyz` before they could ack

Found by a model testing power losses: after one in all zones, ingest nodes passed the check for 5 to 7 s while they answered 503.

**Cause.** The check required only a route for each partition. The writers still had to fence and reopen their segments.

**Fix.** After its start a node is unready until it has written, or heard from the writer of, each partition of its placements. The wait ends after 10 s, because
partitions without a log cluster would otherwise keep every node from serving the others.

**Cost.** A restart takes up to 10 s longer while one of the node's partitions has no writer.

**Test.** `ReadinessTest.restartedNodesAreUnreadyUntilAWriterRuns` failed before the fix.
