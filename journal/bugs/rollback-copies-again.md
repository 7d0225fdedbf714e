# MirrorMaker 2 copied records again after a rollback

**Found by** the [migration test](../mm2-migration.md).

**Symptom.** Every record that workers had copied appeared twice.

**Cause.** MirrorMaker 2 resumes from its own stored progress, which workers never advance.

**Fix.** The rollback has a new step, `prepare-rollback`, which writes the origin end of each copy's offset map to that progress. It first compares the map with the copy's last records,
so a truncated copy causes no skip, and a second run does not rewind a MirrorMaker 2 that has continued. The copy of a recreated origin resumes at offset 0.

**Rejected.** Advancing the progress from running workers. They would need Write on another program's topic for ever, the last interval would still repeat, and a truncated copy would lose records.

**Test.** `MigrationIT`, whose comparison of the progress failed before, checks that the record replaces MirrorMaker 2's own. `ResumeOffsetsTest` has the other histories.
One run also restarted MirrorMaker 2 4.3.2, which continued without a gap or a duplicate; the build omits that for its time.

**What remains.** A killed or restarted MirrorMaker 2 causes duplicates: its records carry no origin offset, and a producer without a transactional ID cannot be fenced.
