# An unclean election at a compacted origin duplicated records

**Found by** an independent test of record copying.

**Symptom.** 100 of 100 records were copied twice.

**Cause.** Copying resumed after the last common record that the copy still held. The lost tail had compacted the later ones away.

**Fix.** The search also takes the end of the common epoch from the offset syncs, which keep the ranges that end the last four epochs.

**Test.** `RestoredOriginTest.repeatsNothingIfALostTailHasCompactedCommonRecordsOutOfTheCopy`, `EpochEndRetentionTest`

**Cost and limits.** The removed records cannot be compared, so their range is reported as `origin_unverified`, and is skipped if a restore did reuse it.

**More than four epochs.** The [archive](rewind-into-compaction-gap.md) of a compacted copy already has every range, so the search now uses it too, once the copy's own leader epoch confirms that the range was not truncated.
That costs one local lookup. Tests: `ArchivedEpochEndTest`, `RestoredOriginTest.resumesAtTheArchivedEndOfAnEvictedEpochIfTheCopyConfirmsIt`.

**What remains.** If the archive has evicted that range too, or it precedes an earlier divergence, records can repeat within the range that `origin_diverged` names.
**Failed attempt.** Without an archived end, the search resumed at the origin's own end of that epoch. Six tests then failed; in `DivergenceSearchTest.copiesTheRecordsThatASecondUncleanElectionRestores`, records were skipped.
A second election can extend the epoch beyond the copied history, so only the copy's own end is safe, and bounded syncs cannot keep that of every epoch.
`EpochEndRetentionTest.findsTheEndsOfEarlierEpochs` has a map without an archive, and is expected to fail.

Elections in `RestoreSimulationTest` showed another history, in 11 of 12,000 seeds. The lost tail has compacted a value out of the copy, and the origin has compacted the last common record after it. That value is copied again.
`RestoredOriginTest.repeatsNoValueThatALostTailReplacedIfTheOriginHasCompactedTheLastCommonRecord` is expected to fail.

**Failed attempt.** Directly after a divergence, `DivergenceResolver` accepted such a value as compacted. That test passed, but `copiesARecordThatARestorePutIntoTheCopysGapBeforeAnElection` lost a record, so it was undone.
The two histories have equal offsets and leader epochs at both sites, and a producer can make the timestamps equal too. They differ only in the content of a record that the copy has removed, so no rule separates them without a checksum of every copied record.
