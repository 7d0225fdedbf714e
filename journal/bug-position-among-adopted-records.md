# A position among adopted records repeats the whole partition

**Found by** a review of the documented limits. **Open.**

**Symptom.** A group moves while its position is among the records that MirrorMaker 2 wrote. It starts at the log start, and `failover` reports `diverged`.

**Cause.** These records have no origin header, omit markers and aborted records, and may be duplicated. No local data says which origin offset one of them had.

**Failed attempt.** Counting back from the end of the prefix passed the test below, but skipped two records in `positionInAPrefixWithDuplicatesSkipsNoRecord`. Both tests have the same prefix in the catalog.
MirrorMaker 2's own offset syncs would give a closer lower bound. So would the first local offset with the timestamp of the origin's record. Neither was attempted.

**Test.** `AdoptedPrefixTranslationTest.positionInThePrefixRepeatsNoRecord`, expected to fail.
