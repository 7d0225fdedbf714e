# Merged batches changed their codec

**Found by** an independent test of record copying.

**Symptom.** 60 of 90 records changed their codec.

**Cause.** `RecordSelection` merged queued blocks under the first codec other than `none`.

**Fix.** A batch ends where the codec changes.

**Test.** `RecordSelectionTest.endsTheBatchWhereTheCodecChanges`

**Cost and limits.** One local produce round trip per change of codec in a partition. Not measured.
