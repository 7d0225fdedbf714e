# A consumer never reaches `endOffsets()` of an empty partition

Fixed. **Found by** a review of the code, and by an independent test of the gateway.

**Symptom.** A loop until `position >= endOffsets` never ended. In an origin without records, `earliest` was 0 and `latest` was 2^48.

**Cause.** Only `earliest` had the special case for offset 0, and no fetch advances a position in an empty log.

**Fix.** Both bounds of offset 0 are position 0, and so is a commit there in the first incarnation. In a later one, the commit keeps its number, because 0 would repeat the former topic at another site.

**Test.** `PositionEquivalenceTest.boundsAndCommitOfAnEmptyOriginAreEqual`.

**Cost.** A `latest` consumer that starts in a recreated, still empty partition and then moves can receive the former topic's records.
