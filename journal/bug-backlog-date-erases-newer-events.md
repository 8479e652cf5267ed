# tools-7: After a query node's outage, a size limit erased newer events and kept older ones

A model testing operators' tools stopped one query node for a while. `max_stored_bytes` then erased 34,000 new events of one partition, and kept 41,500 older ones of another.

A replica dates events by their flush, so its backlog looks as new as its return. The decision used the dates of the larger replica.

It now takes the earlier of the two replicas' dates for each run. The writer's time was rejected: a late clock would make a whole partition look old. It costs nothing.

If both replicas of a partition had the backlog, it still counts as having arrived when they caught up. A fix needs the writers' times in the manifest, and was not tried.

Test: `RetentionEvidenceTest.backlogOfOneReplicaDoesNotDisplaceNewerEventsOfAnotherPartition`, which failed before.
