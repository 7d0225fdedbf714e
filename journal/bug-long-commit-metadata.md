# Commit metadata above 4,096 characters is blanked

**Found by** a review of the documented limits. **Open; not attempted.**

**Symptom.** With a raised `offset.metadata.max.bytes`, the offset is mirrored and longer metadata becomes an empty string.

**Cause.** `CommitApplier` drops it, because the limits of a link message and of a stored block assume Kafka's default.

**What a fix needs.** Released workers close a connection that carries longer metadata, so both ends must negotiate it. Stored blocks must be split by size, and a target with the default limit must still get the offset.

**Test.** `OpenCommitBugTest.metadataAboveTheDefaultLimitIsMirrored`, expected to fail.
