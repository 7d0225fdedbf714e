# A copy that was filled from a peer kept a deleted key

**Found by** an independent test of record copying.

**Symptom.** A copy was refilled from a peer while the origin was cut off and removed a tombstone. The peer repaired its own copy later. The new copy kept the key, without an incident.

**Cause.** A copy younger than `delete.retention.ms` was taken to have missed no tombstone. A peer's records are as old as that peer's last contact with the origin.

**Fix.** At a gap of the origin, the copy's age counts only if its present owner has filled it, and only from the origin. It still counts at a peer's gaps, because the peer keeps its tombstones as long.

**Cost.** A new copy with old timestamps that changes its owner before it is current, or has had a peer's records, is scanned once: the partition crosses the link again.

**Test.** `PeerTombstoneTest.copyThatWasFilledFromAStalePeerIsRepaired`
