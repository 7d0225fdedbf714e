# The start gate answered 503 although waiting did not help

**Found by** an independent model's test of positions.

**Symptom.** After `delete-group` of a classic subscriber, the gate answered 503 until Kafka removed the empty group. With all sites reachable, so did `would skip`, `diverged`, `stateful streams` and an excluded group.

**Cause.** A deleted group counted as new only once it was evicted, which its empty record prevented. 409 needed an unreachable site or `subscription unknown`.

**Fix.** A group counts as new as soon as all sites have reported its deletion. The gate answers 409 if every refusal needs a decision. Only a group without any offset still gets 503 while all sites answer,
because its first commit or the sites' reports end that state.

**Cost.** None.

**Tests.** `UnusualGroupsTest.deletedGroupIsNewAlthoughKafkaKeepsItsEmptyRecord`, `DeclaredSubscriptionTest.acceptedStateHidesNoOtherRefusal`.

## After a deletion with Kafka's tools

**Found by** an independent model's test of that fix.

**Symptom.** At the site of the deletion, the gate with `topics=` answered 503 without end, also with `accept=no_position`.

**Cause.** That site refuses seeds, but the refused command still marked the positions as pending. The gate waited for their plans, found no offset, and sent the command again.

**Fix.** A refused command changes nothing, so its own response shows `no position`. **Cost.** None.

**Test.** `DeclaredSubscriptionTest.startGateNeedsADecisionWhereKafkasToolsHaveDeletedTheGroup`.

## After such a deletion at all sites

**Found by** an independent model's test. The group counted as one that has never committed, so the gate answered 503 for as long as any site kept the group's empty record, and otherwise until its eviction a minute later.

**Fix.** A group with an unacknowledged deletion needs a decision, however many sites have deleted it. **Cost.** A caller that would have waited for the eviction gets 409 first.

**Test.** `startGateNeedsADecisionAfterADeletionAtAllSites` failed before.
