# A consumer skipped records when its copy was deleted

**Found by** independent checks of the promises.

**Symptom.** A copy was deleted under a running KIP-848 consumer, which then skipped 135 records. Its commits carried the skip to every site.

**Cause.** Kafka deletes the committed offsets, but a consumer keeps its position in memory. Once the new copy was refilled, that offset meant another record, or `latest` moved it to the new end.

**Fix.** `RefillGate` pauses a recreated copy until the position owners report that each group which runs on it has committed in the empty log, or stopped.
Kafka accepts a closing consumer's commit of a former offset, so `RefillInspector` lets a translation replace that first.

**Rejected.** Restoring the offsets faster: a running consumer does not read them. Giving the new copy the former offsets: Kafka cannot start a log at an offset.
A fixed delay: a consumer can be blocked for `max.poll.interval.ms`, so every deletion would cost five minutes.

**Tests.** `RefillGateTest`, `SinkTaskTest.heldCopyStaysEmptyUntilItIsReleased`.

**Cost.** The refill starts at least 5 s later, and up to 6 minutes if a running group commits nothing. A running consumer repeats the whole copy.

**A worker's start.** The hold was only in memory, so a worker that started after the recreation filled its partitions at once. The catalog now has the time of the replacement (`replaced_ms`), and a worker
that starts within 6 minutes of it holds the copy too. The test,
`RefillGateTest.workerThatStartsAfterTheRecreationHoldsTheCopy`, then showed the other sites falling from 200 to 100: the last commit in the deleted copy was in no snapshot,
and a successor cannot convert it. The position is now stored as soon as the recreation is known.

**Regression.** An independent test found that such a start also held a released copy again, for 6 minutes if a running group had no commit in a partition. A log end above 0 does not show a release, because a held copy
can get fence markers. The catalog now stores the release with the copy's topic ID (`RefillGateTest.memberThatJoinedAfterTheReleaseDoesNotHoldTheCopyAfterARestart`, `TopicReconciliationIT.storedRefillReleaseAppliesOnlyToItsIncarnation`).

**What no worker can prevent.** An `assign()` consumer that neither polls nor commits sends no request, like one that has ended, so a hold for it could never end. Its next fetch names an offset and no record.
That is right only if the new copy has each record at its former offset. The layout of markers and compaction gaps was deleted with the log, the offset syncs are a bounded summary of it, and a producer cannot choose offsets.
Making the offset invalid instead lets `latest` skip. `RefillGateTest.pausedAssignConsumerSkipsNoRecordOfTheRefilledCopy` is expected to fail.
