# A record in an unread topic failed an exact move

**Found by** the independent test of clients.

**Symptom.** A group of `orders` got a seed in the new `orders-dlt`. With one record there, `failover` exited with 1 in `seeded`, although the consumer repeated nothing.

**Cause.** The verdict treated a seed that was inferred from a name like one in a subscribed topic.

**Fix.** `TopicInspector` calls a topic unread if a subscribing group has only inferred seeds in it, and its subscription lacks it. The verdict waits until such a seed is committed,
and otherwise disregards it. That is right whether or not the pattern matches: the group has processed none of the records. Retiring the seed instead would cause a skip if it does match.

An `assign()` consumer has no subscription, so its seeds still count.

**Tests.** `FailoverEvidenceTest.unreadTopicWithRecordsBlocksNoMove` and `unreadTopicWithoutACopyBlocksNoMove`.

**Cost.** `position_count` omits those seeds.
