# Bugs in blocks and replicas

## Wrong strings from small blocks in files

`ZoneFaultIT`, `ReplicaRecoveryIT` and the independent check found exports with a block's header in place of a string. The bug was on the main
branch for 39 minutes.

Opening a block from a file had begun to read its first 20 KiB, and to serve chunks inside them without a copy. `Block.readSharedText` kept
the array of such a chunk and dropped its offset. That needed a file, a block under 20 KiB, and shared text too short to be compressed. Merges open
blocks in memory, where the text is last and always copied, so stored data was intact. Checksums could not help, because the right bytes had been verified.

The unit tests of strings all opened blocks in memory, `uniform` has no such blocks, and the probes of `baton verify` had only integer fields. Block tests now
read each block both ways, which fails four of them without the fix. Probes now carry text.
