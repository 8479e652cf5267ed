# K1: a rebooted log server took a peer's silence as proof

A model that wrote the code listed it as a known weakness. If its disk had lost the last fsynced writes and their other holder was down, a takeover dropped them
after 30 s.

## Cause

The wait for both peers had a deadline.

## Fix

It has none; `abandon` ends it, on Kafka after `accept-data-loss`. A server that stopped cleanly does not wait. The cost: after a power loss that one zone
outlasts, open segments wait for that zone or an operator.

A volume that is rolled back without a reboot is still missed. That looks like a killed process, and waiting after every kill would make two crashed processes
need the third.

## Test

`LostEntriesTest.rebootedBookieWaitsForBothPeersWithoutATimeLimit`. `rollbackWithoutARebootCannotShortenASegment` is expected to fail.

## Why the rest has no fix

Servers A and B, and the writer, are killed while C lags; B returns and A does not. In one run, no record followed C's last. In another, A and B confirmed one more, and B's volume was rolled back to just before it.
Every surviving disk and process is the same in both. The guarantees require the first run to resume with B and C, so the second resumes too, without the record.

Only a witness outside the volume separates them. The controllers are one, a second late; on the path of each ack, they would stop ingest with their outage. A counter in the host's shared memory would survive the process, but not its container. We did not build that.
