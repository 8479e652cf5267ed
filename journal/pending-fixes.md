# Fixes that are written but not applied

These changes have not passed the whole test suite, so they are not in the product. Apply one with `git apply --3way`, and delete its file.

| File | Bugs | State |
| --- | --- | --- |
| `pending/full-links.diff` | history-2 to -4 | An earlier version passed the system tests, and each of the three reproducers once. It failed `PacketLossTest` and seed 37 of `SaturationSimulationTest`, and in that run the broken build `no-fence` failed on another invariant than it must. This version passes the first two. `FullLinkTest` failed on other seeds before the last edit, and a freeze during lasting overload held batches for over 12 s on an earlier attempt (links-1). |
