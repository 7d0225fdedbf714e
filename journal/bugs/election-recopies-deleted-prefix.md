# An unclean election copied the whole origin again

**Found by** an independent test of the record path.

**Symptom.** An origin lost offsets 20 to 29, and a copy had deleted its records below 25. That copy received offsets 0 to 19 again.

**Cause.** To validate the new position, `DivergenceSearch` found a lost record and replaced itself by a search that compares records. The resolver then asked the first search whether it had reached deleted records.
It had not, so the origin's last record counted as never copied.

**Fix.** The search that produced the result answers, also for compaction gaps. Without that, [relying on those gaps](restore-in-aborted-transaction.md) repeated records of a compacted copy in the same way.

**Test.** `RestoredOriginTest.repeatsNothingIfTheCopyStartsInALostTail` and `repeatsNothingIfALostTailOfTheSameEpochHasCompactedTheLastCommonRecords`

**Cost.** The removed records cannot be compared, so their range is reported as `origin_unverified`.
