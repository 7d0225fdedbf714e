# A group that moves behind a gateway skips unread origins

Fixed. **Found by** an independent test of the gateway with stock clients.

**Symptom.** A librdkafka group had read only North's `orders`. Behind the gateway it processed 20 of East's 200 records, restarted, and received only 50 in total.

**Cause.** An origin counted as new to the group while the group had no offset in any of its partitions. The first commit in one partition erased that evidence for the others, which then got the reset policy.

**Fix.** The evidence is stored before it is used. When a consumer starts in such an origin, the workers seed all its partitions, and OffsetFetch waits for the seeds.
A commit seeds nothing, because a running `latest` consumer also has origins without an offset.

**Test.** `GatewayStartTest.originThatIsNewToAGroupIsSeededInAllItsPartitions`.

**Cost.** One more request to the coordinator per OffsetFetch with a missing offset, which checks that the client may commit, and one translation transaction at the first start.
`GroupStartQuery` has a new field. A worker of the previous release ignores it, and the bug remains until the group's worker is upgraded.
