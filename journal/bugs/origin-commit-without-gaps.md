# A commit at a recreated origin passed unread records, or fell to the log start

**Found by** an independent check of the promises (the skip), and an independent test of topic life cycles (the log start).

**Symptom.** A group had read 40 of 100 records when its topic was recreated, and went on in the new topic at the origin. After a move it skipped the other 60, which the copy held.
At a site whose link to the origin was cut, the position fell to the copy's log start instead, so that even a group that had read everything repeated it.

**Cause.** A commit at an origin had no gaps, so it claimed that the group had read every earlier record. A copy could not order a topic ID that its catalog did not have yet.

**Fix.** `GapInheritance` gives such a commit a gap from the group's last position in each former topic, and keeps the lost tails and losses of its previous checkpoints.
`CopyTranslator` takes a gap that starts in the copy's last topic as proof that the position is later. The checkpoint format is unchanged.

**Rejected.** An empty list of gaps in every origin commit: a group that started in the new topic would be held before all former records.
A gap from the previous commit to the origin's log start: with a short retention, a group that commits rarely would be held at a site with a longer one.

**Test.** `OriginCommitGapTest`.

**Cost.** Records of the former topic after the group's last commit hold its position at the other sites until retention removes them, or it reads them there.
A move then repeats what it has read of the new topic, and `failover` reports `diverged`. So does a copy that still holds an even earlier incarnation than the group's first.
