# After a switch, a cooperative librdkafka group cannot commit for 45 s

Fixed. **Found by** an independent test of clients under faults.

**Symptom.** The group stayed in a rebalance until the session timeout. One member read on without commits, and the next switch repeated 23 to 32 s of records.

**Cause.** librdkafka gives up its partitions only when it gets a new member ID, and commits them under that pending ID. The commit fails, so it discards the ID and asks for another. The coordinator waits for the first.

**Fix.** A join without an ID gets the pending one that its connection has not used.

**Test.** `HandoverTest.memberThatAbandonsItsPendingIdJoinsWithIt`.

**Cost.** None.
