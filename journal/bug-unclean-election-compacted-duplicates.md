# An unclean election at a compacted origin duplicated records

**Found by** an independent test of record copying.

**Symptom.** 100 of 100 records were copied twice.

**Cause.** Copying resumed after the last common record that the copy still held. The lost tail had compacted the later ones away.

**Fix.** The search also takes the end of the common epoch from the offset syncs, which keep the ranges that end the last four epochs.

**Test.** `RestoredOriginTest.repeatsNothingIfALostTailHasCompactedCommonRecordsOutOfTheCopy`, `EpochEndRetentionTest`

**Cost and limits.** The removed records cannot be compared, so their range is reported as `origin_unverified`, and is skipped if a restore did reuse it. An election that loses more than four epochs can still repeat records, within the range that `origin_diverged` names. The map has 32 ranges, so any count is finite; resuming at the origin's own offset instead would skip records after a second election. `EpochEndRetentionTest.findsTheEndsOfEarlierEpochs` is expected to fail.
