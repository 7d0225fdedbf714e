# An open translation keeps applications from fetching their offsets

**Found by** the project's fault tests. **Open.**

**Symptom.** All workers die during a position transaction, or a broker freezes with its marker in flight. A consumer of one of its groups then cannot start for 16 to 34 s. It was 11 to 30 s with [a shorter timeout](transaction-timeout-fails-coordinator-writes.md).

**Cause.** Kafka answers `UNSTABLE_OFFSET_COMMIT` until the marker is written, and only the transaction coordinator writes it.

**Why it stays.** Kafka has no conditional commit. A plain `OffsetCommit` is refused for a group with members, and could replace the newer commit of an `assign()` consumer without any way back.
Only a transaction lets a worker see the order of both in the log and abort. Every transaction has a moment in which its writer can die, and no worker can end it while all are down.

**Test.** `OpenCommitBugTest.applicationCanFetchItsOffsetsWhileATranslationLacksItsMarker`, expected to fail.
