# K11: one flipped bit in an only copy turned the whole file into a gap

A model listed this from the manual's limits. A repair used a file only if its whole checksum matched, although each block has its own.

Before a replica accepts a gap, it now encodes each block of its damaged files again, which verifies the values and rebuilds the Bloom filters. The events of a damaged block lie between
the ends of that block and of its predecessor, and in no intact block. Every other range becomes a file. Two replicas with different damaged blocks then fill each other's gaps.

One repaired file for the whole range was rejected: after the loss of a manifest, its label would claim the lost events too. The price is a file for each range, so only the 64 largest
are kept. A file whose list of environments is damaged, or whose manifest is lost too, still gives nothing.

Tests: `RepairLimitsTest.acceptedLossKeepsTheIntactBlocksOfTheOnlyCopy` and `replicasWithDifferentDamagedBlocksOfOneFileLoseNothing`. Both failed before.
