# K11: one flipped bit in an only copy turned the whole file into a gap

A model listed this from the manual's limits. A repair used a file only if its whole checksum matched, although each block has its own.

Before a replica accepts a gap, it now encodes each block of its damaged files again, which verifies the values and rebuilds the Bloom filters. The events of a damaged block lie between
the ends of that block and of its predecessor, and in no intact block. Every other range becomes a file. Two replicas with different damaged blocks then fill each other's gaps.

One repaired file for the whole range was rejected: after the loss of a manifest, its label would claim the lost events too. The price is a file for each range, so only the 1,024 largest
are kept. The first limit, 64, lost most of a file in which a busy environment's block was damaged. A file whose manifest is lost too is described by its label, and a restore installs a backup's damaged file.

Tests: `RepairLimitsTest.acceptedLossKeepsTheIntactBlocksOfTheOnlyCopy` and `replicasWithDifferentDamagedBlocksOfOneFileLoseNothing`. Both failed before.

## What remains

- More than 1,024 ranges. Each is a permanent open file, and a gap in every answer. One file with holes would avoid the first, but filling a hole later would interleave two files, which neither scans nor merges can do.
- A damaged list of environments. No block or index names its environment, so an existing file has no other evidence of whose events a block has, and a guess could show them to another tenant.
  A second list beside the first would share its sector. A marker after each index would have to be found by a scan of bytes that tenants control. Neither was built.

In both cases the file is kept, and the answers report the gap.
