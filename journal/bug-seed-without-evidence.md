# Seeds at the log start replaced better positions

**Found by** the independent tests of positions and of clients.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| A topic is deleted under a running group, which then repeats all of its copies | The offsets vanish before the topic leaves the catalog, and a rebalance seeded them | A removed offset is seeded only after its topic is confirmed | `GroupDeletionTest.topicThatIsDeletedUnderARunningGroupIsNotSeeded` |
| A subscription grows while no worker runs, and the group is rewound at its own site | After a takeover, every partition without a position counted as new | Only in topics with a stored checkpoint | `GroupDeletionTest.subscriptionThatGrowsWithoutAWorkerIsNotSeededWhereTheGroupRuns` |
| `groups.latest` names an `assign()` group | The log end required a subscription | A recent commit in the topic suffices | `GroupLifecycleTest.assignGroupThatIsDeclaredLatestIsSeededAtTheLogEnd` |

**Cost.** A topic that is created and subscribed to while no worker runs is left to the reset policy at the group's own site.
