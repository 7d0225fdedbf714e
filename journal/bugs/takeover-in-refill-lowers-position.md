# A takeover during a copy's refill lowered the other sites

Fixed. **Found by** seed 35462 of the position simulation at fb9c3faa. It was not run on real processes.

**Symptom.** A group's position was committed again, clamped, in its site's recreated copy. The shard lost its owner, and the group started there. The other sites fell back to an older run's commit until it had caught up.

**Cause.** Only the unclamped value shows that such a group is behind its site's own checkpoint, and that was stored with the next snapshot. The successor replaced the checkpoint with the first commit.

**Fix.** That value is stored before the offset is committed. Clients see it only together with the offset.

**Rejected on paper.** Deriving it in the replay: if the translation was that of an unstored rewind, the interceptor would drop its records.

**Cost.** That offset waits for one write of the state, for at most 0.8 s, within the 5 s for which the new copy stays empty.

**Test.** `RefillTakeoverTest` failed before.
