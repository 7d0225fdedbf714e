# Seeds replaced better positions, or were missing

**Found by** the independent tests of positions and of clients, and the simulation.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| A topic is deleted under a running group, which then repeats all of its copies | The offsets vanish before the topic leaves the catalog, and a rebalance seeded them | A removed offset is seeded only after its topic is confirmed | `GroupDeletionTest.topicThatIsDeletedUnderARunningGroupIsNotSeeded` |
| A subscription grows while no worker runs, and the group is rewound at its own site | After a takeover, every partition without a position counted as new | Only in topics with a stored checkpoint | `GroupDeletionTest.subscriptionThatGrowsWithoutAWorkerIsNotSeededWhereTheGroupRuns` |
| `groups.latest` names an `assign()` group | The log end required a subscription | A recent commit in the topic suffices | `GroupLifecycleTest.assignGroupThatIsDeclaredLatestIsSeededAtTheLogEnd` |
| A partition is added to a topic that was seeded as a new origin, and `latest` skips it | The topic was inferred only while it was new | A topic with an inferred seed is inferred when it grows | `SeedingTest.seedsAPartitionThatIsAddedToASeededTopic` |

**Cost.** A topic that is created and subscribed to while no worker runs is left to the reset policy at the group's own site.
