# Commit metadata above 4,096 characters was blanked

**Found by** a review of the documented limits.

**Symptom.** With a raised `offset.metadata.max.bytes`, the offset was mirrored and longer metadata became an empty string.

**Cause.** `CommitApplier` dropped it, because the limits of a link message and of a stored block assumed Kafka's default.

**Fix.** Such metadata is sent and stored in new `long_metadata` fields. Released workers close a connection that has it in the old field, and ignore the new ones, so nothing is negotiated.
A target whose brokers reject it commits the offset without it, as before.

**Test.** `LongMetadataTest`, which replaces an expected failure in `OpenCommitBugTest`.

**Cost.** Up to 32 KiB per checkpoint in memory. A shard remembers a rejected length until it moves or its worker restarts.

**Large blocks.** A block of 16 positions stores 640 KiB of long metadata, which keeps it within the 2 MiB of existing state topics. That covers 13 KiB per position from each of three sites, or Kafka's maximum from one.
A takeover at the source used to blank the remainder. Each further value is now a record of its own, which released workers ignore, and the block has its hash.
`LongMetadataTest.maximumMetadataOfTwoSitesInSixteenPartitionsIsStored` was an expected failure.
