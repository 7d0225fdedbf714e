# A rewind waits for the failover of its state partition

**Found by** the project's broker failure measurements, and by `PositionSimulationTest`. **Open.**

**Symptom.** A broker with a replica of a group's state partition is killed. A rewind, a move or a clamp of that group is translated after 8.2 to 10.5 s, although its offsets and data partitions are healthy.

**Cause.** A new version is stored before it is translated. Otherwise a successor would load the older lineage and undo the rewind.

**Attempt.** Keeping the state in control groups was built and measured in [position-state-store.md](position-state-store.md), and rejected: one power loss would then take both copies of a rewind.
Using them only while the state partition stalls was not attempted. Translating first would trade this delay for a lost rewind.

**Test.** `OpenCommitBugTest.rewindIsTranslatedWhileItsStatePartitionHasNoLeader`, expected to fail.

## Moves and first commits no longer wait

Their versions change no lineage, so a successor that lacks one loses only an advance, as between two snapshots. They are still stored at once, but their translations do not wait for that.
The tests are `StateLossTest.moveIsTranslatedWhileItsVersionCannotBeStoredAndSurvivesATakeover` and the one after it; both failed before.
