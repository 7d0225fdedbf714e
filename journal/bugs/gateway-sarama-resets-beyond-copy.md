# Behind two gateways, Sarama resets a position beyond the copy

Fixed for a group's own commit; open for a checkpoint. **Found by** an independent model's test with stock clients.

**Symptom.** After a switch with stranded records, 5 of 20 groups with `OffsetOldest` received whole partitions again.

**Cause.** Sarama compares its offset with the log end. Only the gateway that has answered its OffsetFetch raises that end, and the lookup can reach another one. Since a group gets back its commit beyond the copy, that was no longer rare.

**Fix.** A classic member that asks for one partition, and is neither Java nor librdkafka, gets that commit only if its client ID fetches the partition through the same gateway. Otherwise it gets the copy's end, and repeats the missing records when they arrive.

| Rejected | Reason |
|---|---|
| The same for a checkpoint beyond the copy | A restarted group would repeat a whole backlog, also with one gateway. |
| Answer the reset's lookup of the start with the end | The other gateway cannot tell it from the reset of a deleted position, which would skip. |
| Store the raised end at all sites, as for a rewind | Groups share the default client ID, and each OffsetFetch would wait 2 s. |

**Test.** `PositionEquivalenceTest.memberThatChecksTheBoundsGetsItsCommitBeyondTheCopyOnlyWhereItFetches`. `logEndAtAnotherGatewayIncludesTheCheckpoint` is expected to fail.

**Cost.** A Sarama member that starts in such a partition repeats the stranded records, as in release 0.3.0.
