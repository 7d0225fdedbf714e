# A restored origin confirmed a copy's end that it had replaced

**Found by** reading the code.

**Symptom.** A restored origin reuses the offsets of a copy's last records for records with old timestamps, and then changes its leader. `CopyEndVerifier` answered that the end is retained, so a position could pass records that only the copy holds.

**Cause.** It took the absence of a later timestamp as proof, assuming that timestamps are the times of production.

**Fix.** Lookups suffice only if they show the record's exact timestamp at its offset. Otherwise the record is compared. The tolerance of 1 s is gone.
The absence of a later timestamp still decides if the origin has removed that offset, which [hides any restore](restore-hidden-by-retention.md).

**Test.** `CopyEndVerifierTest.endIsLostInARestoreThatReplacesItByARecordWithAnOldTimestamp`

**Cost.** One more batched lookup per waiting copy, and a fetch if its last two records have the same timestamp.
