# Any request to the start gate can give a group offsets in topics that it does not read

Open. **Found by** a model's review of the code.

**Symptom.** `/ready?group=G&topics=.*` commits the log start for an existing group in every mirrored partition in which it has no offset. No offset is changed and no record is shown.
The added positions count towards the size limits, and a `latest` consumer that subscribes to such a topic later starts at its first record.

**Cause.** The HTTP port has no authentication, and `topics=` is a declaration.

**The attempted fix was undone.** The gate seeded only what `groups.subscriptions` declares. That ended the bug, but five tests of `DeclaredSubscriptionTest` failed: the gate no longer admitted an undeclared group with an idle partition,
which is the manual's use of `topics=`. Seeding only the topics that the group is known to read was rejected for the same reason: a topic of a compacted subscription, or one that appears during an outage, has no such evidence.
Trusting only loopback would refuse every init container. A fix needs authentication of the request.

**Test.** `DeclaredSubscriptionTest.startGateSeedsNoTopicThatTheGroupDoesNotRead`, which is expected to fail.
