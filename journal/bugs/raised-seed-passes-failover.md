# `failover` ignored a raised seed in a topic that the group would read

**Found by** the position simulation, seeds 5909 and 7915, after [unread topics](unread-topic-blocks-failover.md) were left out of the verdict.

**Symptom.** Exit code 0, although retention at the target had deleted 25 records of a new topic that the group's pattern matches.

**Fix.** A raised seed counts if a broker-side pattern of the group matches its topic. The first attempt tested for the state `raised`, which a seed never has.

## Client-side patterns

Counting every raised seed would fail every move of a group of `orders` once retention has deleted a record of `orders-dlt`.

**Fix.** Members that have discovered a topic without subscribing show that their pattern does not match it. They know the topics from 10 s before their start, and from 6 minutes before their departure.
That time is stored with the group's positions. A raised seed is `would skip` unless some site has this evidence.

**Tests.** `FailoverEvidenceTest.raisedSeed*`. On a testbed, a librdkafka group was refused, and passed after another run at its source.

Simulation seeds 37361 and 89477 still failed, because nothing refreshed the cached log start of an unread topic. Each query now does; see `PositionSimulationTest.failoverSeesARecentDeletionInAnUnreadTopic`.

**Cost and limits.** A group that stopped before it could discover the topic, or before the upgrade, is refused even if its pattern does not match.
A client that refreshes its pattern less often than every 5 minutes can still pass. With a dark source the state is unchanged, and the skips are unknown.
