# A new topic had no seed after a subscription was compacted unread

Fixed. **Found by** seed 75540 of the position simulation at 238b0221. It was not run on real processes.

**Symptom.** A classic group ran on `orders` while its site had no worker, and compaction removed its subscription. It got no offset in the new topic `orders-eu`, so `latest` skipped its records.

**Cause.** Only a known subscription made a group eligible for new topics with similar names.

**Fix.** The evidence that the group has had members suffices, as it does for the other origins of its topics.

**Cost.** Such a group can get offsets in a similar topic that it does not read, as any classic group can.

**Test.** `CompactedSubscriptionTest` failed before.
