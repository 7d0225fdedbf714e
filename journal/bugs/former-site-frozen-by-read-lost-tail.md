# The only copy of a lost tail never followed a group that had read it

**Found by** an independent test of the core.

**Symptom.** Only East holds a tail that North has lost. A group reads it there, moves to Harbor and reads on. East stayed at its own last commit, so a failback repeated everything since.

**Cause.** Harbor's commits do not name a tail that Harbor never had, so East took it for unread. Other checkpoints only shortened the gaps that a commit lists.

**Fix.** A translation that stops before a gap is repeated from the furthest translation of the lineage's other current checkpoints, below which nothing is unread.

**Rejected on paper.** Starting from the group's offset, as for a commit at the origin. A commit that overtakes a divergence would then pass the tail for good.

**Test.** `OriginHistoryMoveTest.onlyCopyOfALostTailFollowsAGroupOnceThatHasReadIt`.

**Cost.** Up to three more translations for a position before a gap.
