# Old metadata, and restoring it

## Problem

After all controllers returned on old or empty disks, a new environment got a lost one's ID and events, and routes omitted acked segments.

## Detecting it

| Option | Verdict |
| --- | --- |
| Nodes remember the highest transaction ID | Unsound. Restored controllers begin a new epoch, so their IDs soon pass it. |
| A counter per node in the metadata | Sound, but a write per node and period, and blind within one period. |
| A random ID for each ZooKeeper epoch, with the last change before it | Chosen. It costs one write per election. |

The controller makes the check, for each request. A check per connection would miss a node that was frozen while the controllers were replaced.
It also tells the controller that it is outdated, so it stops trimming and placing.

## Continuing the present log

A backup lacks every later segment. None of these options was measured against another; only the last was built.

| Option | Verdict |
| --- | --- |
| Rebuild routes from headers and markers in the log | Each engine needs its own search, headers are trimmed, and takeovers leave no marker. Later environments stay lost, and revoked keys work again. |
| Always start a new log after the replicas' checkpoints | Loses unflushed events and the jobs' state although their disks survive. Kept as `--discard-log`. |
| Three query nodes keep a current image of all metadata | Chosen. It knows no engine, and restores keys, rules and consumers too. |

The image is asynchronous, or each commit would wait for query nodes. A node that saw a later route or key than the image refuses it.

## Numbers that must not repeat

Random environment IDs have only 31 bits: 1,000 lost and 1,000 new ones collide with a probability of 0.05%. IDs instead never lie below the seconds since 2026, and
a restore skips a million. A discarded log restarts at that number as its epoch, and at 2^22 times it as its sequence. The restore thus needs no replica's checkpoint,
and no position is ever used twice. The price is that the reported gap is far larger than the number of lost events.

## The order of starts

At first the restore withheld the placements until the new segments existed. A query node deletes the `accept-data-loss` file of an unplaced
replica, so one that started before the log servers would never have continued. We found that by reading; the system test now uses that order.
Readers and writers now wait for the new log before they start.
