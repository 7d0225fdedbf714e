# An unclamped value returns after a rewind

**Found by** an attempt to fix [another bug](rewind-waits-for-state-partition.md), in simulation. **Fixed.**

**Symptom.** A position is clamped at 200 with the unclamped value 500, and the group is rewound to 20. A power loss then removes the rewind from the state partition, while its source is unreachable.
The next owner kept offset 20, but published 500 again, so the interceptor would drop the replay.

**Cause.** A replayed translation that reveals a lost rewind did not discard the unclamped value, as the rewind's checkpoint does.

**Fix.** It does now. Discarding an unclamped value can only cost repeats. A lost rewind to an offset above the clamped one leaves no such evidence, and waits for its source.

**Test.** `UnclampedPositionTest.rewindWhoseStoredCheckpointIsLostStillDiscardsTheUnclampedValue`, seen failing.
