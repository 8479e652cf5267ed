# K59: a preflight during an upgrade deleted unread Kafka records

`RandomOperationsIT` showed it in `6ae9c69`, and a model reviewing the limits found that this release still caused it.

## Cause

The controller sent its capacity trial to ingest nodes of `6ae9c69`, which trim the shared Kafka log when they delete a trial segment. We had assumed that no
later build could prevent that.

## Fix

Below feature level 3 the preflight skips that trial on Kafka, with a warning. A controller that still runs `6ae9c69` has the fault, so controllers are upgraded
before such a switch.

## Test

`UpgradeIT.preflightWithIngestNodesOfFeatureLevel2KeepsAStoppedConsumersRecordsOnKafka`. The rolling upgrade from `6ae9c69` runs on Kafka again.

## What remains

If both the leading controller and the ingest node run `6ae9c69`, no later code decides anything: the broker gets the same request as for a legitimate trim. Only the order of the upgrade avoids that.
