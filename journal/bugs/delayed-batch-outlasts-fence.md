# A former owner's delayed batch could outlast its fence

Fixed while a worker runs; Kafka allows no fix otherwise. **Found by** reading the documents, and shown in `ExpirationTest`.

**Symptom.** A worker is paused between its last check of the log and the socket write. With short expirations, its batch was appended again.

**Cause.** The delay was treated as unbounded, and so was not covered at all. But a batch is sent only on the connection that confirmed the log's end, and the
broker closes that after `connections.max.idle.ms`. Kafka's default expirations are far above it, so only shorter ones are affected.

| Case | Fix | Cost |
|---|---|---|
| The owner that fenced a backfill ID is replaced, and the fence expires | Its successors fence that ID again, for as long as a batch can arrive | Up to 8 more transactions per takeover, also if the expiration is only unreadable |
| The former owner's transactional ID has expired, and old timestamps expire the state of its producer ID | The successor waits until that connection is closed | 11 minutes without copying those partitions, reported as `partition_blocked` |

**Test.** `ExpirationTest.copiesOnceIfNothingRejectsTheDelayedBatchOfAnExpiredId`, `waitsForTheWholeIdleTimeoutAfterAnExpiredId` and
`rejectsDelayedBatchAfterTheOwnerThatFencedItWasReplaced`

**Failed attempt.** The first version waited for any idle timeout. With an unlimited one, a takeover after an expired ID never ended (`continuesAfterAnExpiredIdIfConnectionsNeverTimeOut`).
For that wait, the timeout now counts as at most an hour, so a longer pause can still duplicate a batch there: `rejectsABatchThatIsDelayedByHoursIfConnectionsNeverTimeOut` is expected to fail.

**A second attempt** waited for the whole of any timeout below 30 days. With a timeout and a transactional ID expiration of one day each, an ordinary takeover then blocked current records for 26 hours instead of 10 s
(`longIdleTimeoutDelaysNoRecentRecordAfterAnExpiredId`), which loses them under a retention of one day. It was undone.
No request lists a broker's connections, so a killed owner and a paused one look the same. The first needs copying to continue (P7), and the second needs it to wait (P2).

**What remains.** `producer.id.expiration.ms` is below `connections.max.idle.ms`, and no worker runs to repeat the fence. The broker accepts any epoch and sequence
of a producer without state, a produce request has no expected offset, and no request closes another client's connection.
Only a transactional batch is checked against its coordinator. But every crash would then leave aborted records, which `read_uncommitted` consumers receive twice.
`rejectsDelayedBatchWhoseFenceExpiredWhileNoWorkerRan` is expected to fail.
