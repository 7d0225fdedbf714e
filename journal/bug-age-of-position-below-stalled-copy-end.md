# The age ignores a position that stays below a stalled copy's end

Open; no fix was attempted. **Found by** seeds 111 and 3181 of the position simulation.

**Symptom.** A group at a target would repeat records that the copy holds, although its commit is older than the reported age.

**Cause.** The commit has a later leader epoch than the copy's end, which may therefore be in a lost tail. The position deliberately stays until the copy advances.
It is `clamped`, and only `pending` positions hold the age.

**Options.** Advancing can skip lost records. Holding the age would raise the whole site's figure after any election during a backlog.

**Test.** `StalledCopyAgeTest.commitOfALaterLeaderEpochIsReflected` is expected to fail. It replaces the pinned seed 3181.
