# `abandon` gave up the records of brokers that waited for a peer

A model reading the [wait after a reboot](bug-rebooted-log-server-trusts-timeout.md) found it. After a power loss from which one broker does not return, the other two wait with intact disks.
`baton status` advised `abandon`, which discarded their segments.

**Cause.** A waiting broker has not opened Kafka's port, so the health check took it for a dead one.

**Fix.** The controller also asks the nodes. While a server of a cluster without a quorum is starting, `abandon` refuses, and the status points to that server, whose message now names the file `accept-data-loss`.

**Cost.** To give such disks up, the operator stops their servers first.

**Tests.** `AvoidableLossTest.refusesWhileALogServerWaitsForItsPeers` and `ClusterStatusTest.neverAdvisesAbandonWhileALogServerWaitsForItsPeers`.
