# A copy passed its lost tail if the origin was recreated before the copy had found the restore

**Found by** history seed 7004938.

**Symptom.** North's copy has a tail that a restore of the origin has lost, and is cut off. The group reads the replacement, in the same leader epoch. The topic is recreated, and the group commits in the new one. After the link's return, North passed the tail, and `failover` succeeded.

**Cause.** A checkpoint names the end of a former topic by its leader epoch and offset, and brought only the history entries of the new topic. North knew one entry with that epoch, that of the tail, and concluded that the group had read it.

**Fix.** A checkpoint's history also has the entries of earlier topics. With two entries of one epoch, a copy already stays before their divergence.

**Cost.** Up to 16 more entries, once per connection and history ID of a recreated topic. The format is unchanged. A worker of 0.3.0 uses them, and sends none.

**Test.** `OriginHistoryMoveTest.recreationBeforeACopyHasFoundARestoreKeepsItsLostTailUnread` failed before. The seed passes.
