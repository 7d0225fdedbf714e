# A gateway reports a compacted offset as out of range

Open, and also in 0.3.0. **Found by** an independent model's comparison of stock clients at a gateway and at a broker.

**Symptom.** A `compact,delete` origin had the offsets 10 to 112, of which compaction had removed 10 to 59. A seek to 30 with `auto.offset.reset=none` threw `OffsetOutOfRangeException`; the broker returned record 60. The other reset policies continue at that record.

**Cause.** `SearchingLookup` compares the position with the first remaining record instead of the log start, and `confirmDeletion` corrects that only in copies.

**No fix was tried.** The test is `SearchingLookupTest.compactedOffsetAboveTheLogStartIsNotDeleted`, expected to fail.
