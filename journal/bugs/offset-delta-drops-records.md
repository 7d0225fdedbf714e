# Irregular offset deltas dropped records

**Found by** an independent test of other projects' bug reports.

**Symptom.** With deltas of 0, 4 of 5 records were missing. With deltas from 1, another producer's next record was.

**Cause.** A broker does not validate the deltas of an uncompressed batch. The source failed on the first decreasing offset, and resumed after the last one sent.

**Fix.** `BatchDecoder` clamps each offset between the previous record's and the last that leaves room for the remaining records. In a batch without gaps, that is the record's index.

**Test.** `BatchDecoderFuzzTest.assignsIncreasingOffsetsWithinTheBatchWhateverItsDeltas`

**Cost and limits.** Once compaction has removed a part of such a batch, its other records can get other offsets than before.
