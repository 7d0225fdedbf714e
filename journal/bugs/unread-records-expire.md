# A bounded copy expired records that a reader had yet to read

**Superseded.** Copies now [follow their origin's log start](../copy-retention.md), which closed this bug and removed the code and tests named below.

Fixed for groups and for repartition topics. **Found by** reading the documents.

**Symptom.** The copy of a tiered or repartition topic retains 7 days. It deleted older records that its origin still had, although a share group
or a member without a commit had yet to read them. A backfill could expire before the next scan.

**Cause.** The scan read only the committed offsets of consumer groups, every 30 s.

**Fix.** `GroupPositions` also reads share groups' start offsets and the members' assignments. It fails, which suspends the bound, if the
listing can omit groups. A backfill follows a [marker of the last day](no-timestamp-early-deletion.md).

**Test.** `TopicReconciliationIT.keepsOldRecordsForAMemberWithoutACommit` and `keepsOldRecordsForAShareGroup`, `RetentionMarkerTest.backfillFollowsAnEntryOfTheLastDay`

**Cost.** One more request per 200 groups and type in each scan. Without Describe on the cluster, such copies are unbounded, with `copy_unbounded`.

**Repartition topics.** The bound assumed that Kafka Streams purges every topic with such a name. `PurgeMonitor` now reads each partition's first record at the origin every 5 minutes. While that is older
than half of the bound and has not changed, the copies retain everything. A new target leader keeps a suspension until it hears from the origin. After an hour of failed scans, every such topic counts as unpurged.
Tests: `repartitionTopicIsUnpurgedWhileItStartsWithTheSameOldRecord`, `keepsOldRecordsThatTheOriginDoesNotPurge`. Cost: that scan, one field in the export for up to 4,000 topics, and the disk space of such a copy.

**What no worker can prevent.** A reader with `assign()` that never commits leaves no state at the brokers, so no scan can find it. A tiered origin can exceed all disks of an untiered target, which must then delete
records or stop its brokers, and any deleted record may be that reader's next one. `copy_retention_differs` reports the bound from the copy's creation on.
`keepsOldRecordsForAReaderWithoutAGroup` is expected to fail.
