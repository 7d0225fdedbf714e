# A reset made a stateful Streams application `ready`

**Found by** an independent test of clients. After `--shift-by 1`, `failover` exited with 0, and a count continued at 10 instead of 110.

**Cause.** Streams is recognized by its commit metadata, which a reset blanks.

**Fix.** A commit without metadata, leader epoch and member keeps the position's flag while the internal topics exist. The application reset tool deletes those.

**Test.** `FailoverEvidenceTest.resetKeepsAStreamsApplicationStatefulWhileItsChangelogExists`

**Limits.** A position has the flag from its first commit after the upgrade. If the topics are deleted after the reset, it stays until the next commit.
