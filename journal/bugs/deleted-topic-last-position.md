# Copies of a deleted topic kept an older position

**Found by** the independent test of the core. In both cases `failover` exited with 0.

| Trigger | Result | Cause | Fix |
|---|---|---|---|
| A topic is drained and deleted while a site is cut off | 900 repeats there | A topic outside the catalog was not exported | A retired checkpoint of a deleted topic goes to the sites that the configuration gives a copy. A flag lets it change the offset, unlike a group's deletion. |
| A group moves to the origin between two recreations | 500 repeats | Of two checkpoints with different topic IDs, the first in the list became the final one | That of the later run does |

**Tests.** `GroupDeletionTest.lastPositionInADeletedTopicReachesASiteThatWasCutOff`, whose cases include a lost rewind, and `MergeResultTest.currentCommitOfTwoTopicIncarnationsIsThatOfTheLaterRun`. All failed before.

The first version asked the target's catalog instead of a flag. It lost the rewind, which looked like an expired backup, and depended on the catalog arriving first.

**Cost.** A deleted topic's checkpoints stay in each snapshot for 7 days.

An independent test of this fix found that [such a group got no further seeds](deleted-topic-group-not-seeded.md).
