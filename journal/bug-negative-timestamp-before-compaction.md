# A negative timestamp could stop the cleaner of a copy

**Found by** reading the journal.

**Symptom.** Not reproduced on a broker.

**Cause.** A record with a timestamp below -1 got its own batch only if its topic was already compacted.

**Fix.** It always does.

**Test.** `RecordSelectionTest.separatesNegativeTimestamps`

**Cost and limits.** One local produce round trip per such record. Not measured.
