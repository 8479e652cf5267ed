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
