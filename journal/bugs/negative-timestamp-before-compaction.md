# A negative timestamp could stop the cleaner of a copy

**Found by** reading the journal.

**Symptom.** Not reproduced on a broker.

**Cause.** A record with a timestamp below -1 got its own batch only if its topic was already compacted.

**Fix.** It also does in other topics. Doing so without exception left a copy with 10,600 of 100,001 records in an independent test, so a [backlog](codec-not-preserved.md) of them is merged again.

**Test.** `RecordSelectionTest.separatesNegativeTimestamps`

**Cost and limits.** Such a merged batch can still stop the cleaner if its topic is compacted later.
