# A producer's clock hid an expired tombstone

**Found by** an independent reading of the code, and confirmed in a simulation.

**Symptom.** A copy that had been paused for longer than `delete.retention.ms` kept a deleted key, without an incident.

**Cause.** A gap counted as old only by the timestamp of the preceding record, which the producer had set two minutes ahead.

**Fix.** A gap is also old if its owner has been behind for that long. A new owner still depends on timestamps until then.

**Cost.** A partition that is never current is scanned once per `delete.retention.ms`, however small its lag is.

**Test.** `MissedTombstoneTest.ownerThatHasBeenBehindForTheTombstoneRetentionDoesNotTrustTimestamps`
