# A position among adopted records repeats the whole partition

**Found by** a review of the documented limits. **Open.**

**Symptom.** A group moves while its position is among the records that MirrorMaker 2 wrote. It starts at the log start, and `failover` reports `diverged`.

**Cause.** These records have no origin header, omit markers and aborted records, and may be duplicated. No local data says which origin offset one of them had.

**Why it stays.** Counting back from the end of the prefix would skip records wherever MirrorMaker 2 wrote duplicates after the position, so no exact answer exists.
MirrorMaker 2's own offset syncs would give a closer lower bound. Reading them was not attempted.

**Test.** `AdoptedPrefixTranslationTest.positionInThePrefixRepeatsNoRecord`, expected to fail.
