# A survivor stopped at a compacted topic's first transaction marker

**Found by** an independent test of record copying.

**Symptom.** With the origin dark, a restarted site got one record of a compacted, transactional topic from its peer, and then waited with `longer_copy_at_peer`.

**Cause.** A new owner judges its lag by record timestamps, which were old. Its peer then took every offset that it had never received for a removed tombstone, including markers.

**Fix.** A peer repairs its own missed tombstones, so its skipped offsets hide none, unless it never had the key or its repair failed. The request says since when the target needs tombstones (`TombstoneCoverage`).
The peer passes skipped offsets if its copy was created early enough for that, starts at the earliest offset, and has no open `possible_missed_tombstones`. It says so in its answer, and the target then reports nothing.
Offsets that the peer's own cleaner has removed still stop such a target.

| Option | Verdict |
|---|---|
| Remember since which offset the peer has been current | Rejected. A takeover at the peer forgets it. |
| Mark doubtful offsets in the offset map | Rejected. Stored maps lack the marks. |
| Pass the gap, and repair when the origin returns | Rejected. An inferred tombstone needs an origin offset that the copy has not passed. |

**Cost.** Three optional fields on the wire. With a worker of release 0.3.0 at either site, the target waits as before.

**Test.** `PeerTombstoneTest.passesTransactionMarkersInThePeersCopy`. Two further tests there show the cases that must wait.
