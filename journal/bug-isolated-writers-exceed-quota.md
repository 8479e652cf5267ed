# K55: writers that cannot reach each other each admit the whole quota

It was part of the design, and is open. Nothing is lost, and it takes a cut that no relay bridges.

A writer that gets 90% of the quota, and hears no peer, sees the same whether its peers get nothing or as much. If it limits itself to its share, it refuses an environment within its quota whenever one peer is cut off, which breaks the 5 s bound
(`QuotaWidthTest.delayedChargesRefuseNoEnvironmentBelowItsQuota`). If it does not, the sum exceeds the quota. So no rule is right in both cases.

Two narrower options were not built. Sending charges through the controllers helps only while all writers reach them. Falling back to the share once the writer alone exceeds the quota would not limit an environment that stays just below that on each writer.

`QuotaWidthTest.writersThatCannotReachEachOtherShareTheQuota` is expected to fail.
