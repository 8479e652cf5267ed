# K7: `accept-data-loss` on Kafka recorded no gap

A model testing the recovery procedures saw jobs stop with `this is a different log`.

## Cause

The broker erased the open segments' confirmed ends, so a takeover ended them short and used sequences twice.

## Fix

The broker marks those ends as unknown, and from feature level 4 stores where the loss begins. Fences fail and readers wait until `abandon` records the gap
after the valid records. That costs one more command, which the `durability` check names. A segment that has lost its start is given up whole.

## Test

`DamagedBrokerTest.withoutAnIntactCopyBrokersNameTheDamageAndWaitForTheOperator`.
