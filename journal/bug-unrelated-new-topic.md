# A group skipped a topic that was created while its site was dark

**Found by** the independent check of the brief's scenario. Groups with a client-side pattern and `latest` each skipped over 550 records.

**Cause.** Brokers do not know such a pattern, and the topic's name resembled none that the group read.

**Fix.** While a subscribed group's site is silent, each other site seeds the topics that appear (`PresumedSeeds`). The seeds stay local, so a group that never moves gets none.
They are inferred, so `failover` does not count their topics as read.

| Rejected on paper | Reason |
|---|---|
| Seed when a member subscribes | It fetches its offsets milliseconds later |
| Seed every new topic for every group | 600,000 seeds per site for 20,000 groups and 30 partitions |
| Include the topics of the last five minutes before the outage | The same load after every batch of creations, at the start of an outage |

**Tests.** `SeedingTest.seedsEveryTopicThatAppearsWhileTheGroupsSiteIsDarkExceptAtThatSite` and the two after it.

**Cost.** Until the seed expires, a group that moves and then newly subscribes to that topic starts at its log start.

**What remains.** Topics from before the outage that the group had not discovered, `assign()` groups, topics that appear during a takeover, and seeds beyond 2,000 per shard.
`OpenPositionBugsTest.topicThatPrecedesAnOutageIsSeeded` shows the first.
