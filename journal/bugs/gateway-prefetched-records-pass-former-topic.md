# A running consumer passes a former topic's last records after a switch

The traced cause is fixed. **Found by** an independent check (librdkafka members, untraced), and by an independent model's history check (a Java `assign()` consumer).

**Symptom.** A topic was recreated before the consumer had read its last records. After a switch to a copy that held them, it committed its unchanged position, then delivered records of the new topic, and never got the others.

**Cause.** Only a consumer's first commit at a site was checked for unread records. Records that it had prefetched at the former site moved it past them afterwards.
A former member's later commits were checked, but passed because its first one had made the group count as running. That fits the librdkafka cases, but they could not be reproduced, so it is not confirmed.

**Fix.** A former member's commits never use that exemption. An `assign()` consumer's commits are checked at each change of the leader epoch, up to the latest epoch that existed at its move.
Checking every change was rejected: a consumer that fetches through another gateway would then be refused after any recreation.

That was kept per connection, so a reconnection after the first commit passed the records, and so did a call of `committed()` before it. The gateway now keeps it per group (`MovedConsumers`).
A consumer that has asked for its offset may have started there, so it is checked only if this gateway has seen it begin to fetch later. It is still missed if it then commits or fetches through another gateway.

**Test.** The `prefetchedRecords` cases of `OffsetCommitHandlerTest`, of which the one at another gateway is expected to fail.

**Cost.** One query to the workers per such change.
