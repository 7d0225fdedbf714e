# After two recreations and a switch, a running consumer gets no more records

Fixed. **Found by** an independent check of the previous release, in 6 of 6 runs.

**Symptom.** An `assign()` consumer or static member stopped in one partition, and `read_delayed` named adopted records, although none were adopted.

**Cause.** A topic gets a history entry only with its first record. A former topic that was empty in the partition had a segment in the copy but no entry, and counted as one from before histories.
That gave all earlier records numbers of this site alone, among which a position from another site cannot be located. Each fetch and commit of such a position failed, as among really adopted records.

**Fix.** A segment without records renumbers no predecessor. A commit of a position that cannot be located returns its consumer to the group's offset: a member rejoins, and an `assign()` consumer is rewound.
A consumer that never commits still waits among adopted records until it is restarted.

**Test.** `LogNumberingTest`, and `OffsetCommitHandlerTest.consumerWhosePositionIsAmongAdoptedRecordsIsReturnedToItsGroupsOffset`. `consumerThatNeverCommitsContinuesFromAPositionAmongAdoptedRecords` is expected to fail.

**Cost.** A position that an application has stored from the wrong numbers repeats the partition.
