# A group skipped a topic that was created while its site was dark

**Found by** the independent check of the reference scenario. Groups with a client-side pattern and `latest` each skipped over 550 records.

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

**Topics from before the outage** were added later, despite the rejection above, because a skip is worse than that load. A topic counts if it appeared within 315 s before the silence, and after
the shard's owner had learned of the group. These seeds stop at 1,000 per shard, and the total rose from 2,000 to 3,000, so they displace none. The test is
`seedsATopicThatTheGroupMayNotHaveDiscoveredBeforeItsSiteWentDark`. [Topics that appear during a takeover](topic-appears-without-owner.md) count too.

## Further cases

Each has a test in `SeedEvidenceTest` that failed before.

| Case | Fix | Cost |
|---|---|---|
| The topic precedes both a takeover and the outage | [Its time is stored](takeover-before-first-commit.md) | |
| An `assign()` group, which may discover topics as Flink does | It gets presumed seeds too, and `failover` does not count their topics | They come after those of subscribed groups and stop at 1,000 per shard. The total rose to 4,000. |
| A subscribed topic without any commit grows in the outage | Any seed extends to its topic's new partitions; only an inferred one did | |
| The subscription was compacted before a worker read it | An empty classic group's record, or a KIP-848 group's epoch, shows that it had members. They read whole topics. A tombstone's key still has a broker-side pattern; without one, all origins of a committed topic are seeded. | Such a group with a plain subscription gets offsets in topics that it does not read, at other sites only |

What remains are [the limits](seed-limit.md), and a topic with an unrelated name and no commit in a compacted subscription. No record names that topic.
Nor does any name an existing topic in which an `assign()` group has committed nothing (simulation seed 3918): its commits equal those of a group that reads one origin only.
`OpenSeedBugsTest` has the expected failures.

**Failed attempt.** Every `assign()` group got inferred seeds in all origins of its topics. `idleOriginOfAnAssignGroupIsSeeded` then passed, and 10 other cases failed:
`failover` refused exact moves as `seeded` or `copy behind`, and a deleted group's offsets returned. It also triples the positions of a group that reads one origin.

## Idle origins of an `assign()` group in an outage

When a site goes dark, its producers move too, so an origin that was idle gets records before the consumer starts. Each other site now gives such a group presumed seeds in all origins of
the topics that it reads completely, up to 500 per shard. The other two limits rose by 500. The test is `MissingSeedTest.idleOriginsOfAnAssignGroupAreSeededWhileItsSiteIsDarkAndBlockNoLaterMove`; it failed before.
Those seeds are below the log start of any old topic, so that `failover` at first reported `would skip` after the outage. That check is for client-side patterns, and now applies only to groups that subscribe.
