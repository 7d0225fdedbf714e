# An unclean election at a compacted origin duplicated records

**Found by** an independent test of record copying.

**Symptom.** 100 of 100 records were copied twice.

**Cause.** Copying resumed after the last common record that the copy still held. The lost tail had compacted the later ones away.

**Fix.** The search also takes the end of the common epoch from the offset syncs, which keep the ranges that end the last four epochs.

**Test.** `RestoredOriginTest.repeatsNothingIfALostTailHasCompactedCommonRecordsOutOfTheCopy`, `EpochEndRetentionTest`

**Cost and limits.** The removed records cannot be compared, so their range is reported as `origin_unverified`, and is skipped if a restore did reuse it.

**More than four epochs.** The [archive](bug-rewind-into-compaction-gap.md) of a compacted copy already has every range, so the search now uses it too, once the copy's own leader epoch confirms that the range was not truncated.
That costs one local lookup. Tests: `ArchivedEpochEndTest`, `RestoredOriginTest.resumesAtTheArchivedEndOfAnEvictedEpochIfTheCopyConfirmsIt`.

**What remains.** If the archive has evicted that range too, or it precedes an earlier divergence, records can repeat within the range that `origin_diverged` names. Resuming at the origin's own offset instead would skip records after a second election.
`EpochEndRetentionTest.findsTheEndsOfEarlierEpochs` has a map without an archive, and is expected to fail.

Elections in `RestoreSimulationTest` showed another history, in 11 of 12,000 seeds. The lost tail has compacted a value out of the copy, and the origin has compacted the last common record after it. That value is copied again.
A restore that reused its offset looks the same to `DivergenceResolver`, and needs it copied. No fix was attempted; `RestoredOriginTest.repeatsNoValueThatALostTailReplacedIfTheOriginHasCompactedTheLastCommonRecord` is expected to fail.
