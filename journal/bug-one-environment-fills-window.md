# tenants-3: one environment filled a partition's deduplication window

A model testing the isolation of tenants found it. After 1.8 million one-event requests to nodes with 512 MB of heap, the partition answered 503 to every environment until the IDs expired.

**Cause.** The limit applied to the whole window. The refusal also asked the forwarding node for a retry, which held other environments' batches behind it.

**Fix.** `WindowShares` lets an environment hold four times the free IDs, and declines its further batches with 429. `baton status` names it.
The window stores no environments, and adding them would change the log's format, so the writer samples the batches that it accepts: about 16,000 samples on a full node.
A new writer attributes the older IDs in proportion to its samples. Our first draft did that without a bound, which charges the first sender for the whole window.

**Cost.** An environment that is alone gets 80% of the memory. Dozens of environments that flood one partition in turn can still fill it.

**Test.** `WindowSharingTest`.

## The other limits in that method

Neither outlasts its cause, as the window did, and both have a limit per environment in front of them. We left them unchanged.

- The writers' queues drain with each confirmation, and `AppendWindows` bounds what an environment has in flight.
- The retained records fill only while replicas lag or are down. A lag throttles the largest environment, and without replicas no share would last.
