# An unrelated topic of an outage blocked a move

**Found by** an independent test of clients.

**Symptom.** A Streams application started at East while North was cut off, and purged its repartition topic. After the link's return, `failover` reported `would skip`
for an unrelated classic group of North, also after that group's restart.

**Cause.** East had given the group a [presumed seed](unrelated-new-topic.md), which was now below the log start. The source confirms that members have discovered a topic
without subscribing, but did so only for its own positions, and presumed seeds are not exported.

**Fix.** The command names such topics in a further query, and the source answers for them too. A source that lacks the topic, or whose members have not seen it, still blocks the move.

**Rejected on paper.** Listing every discovered topic for every group: that grows with their product. Omitting `*-repartition` topics: any topic with a short retention has the same effect.

**Test.** `MissingSeedTest.purgedTopicOfAnOutageBlocksAMoveOnlyUntilTheMembersHaveDiscoveredIt` failed before.

**Cost.** One more query if such a topic exists. A former release ignores the new field, and its answer then blocks the move as before.
