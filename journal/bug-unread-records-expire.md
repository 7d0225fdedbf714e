# A bounded copy expired records that a reader had yet to read

Fixed for groups; open for readers without one. **Found by** reading the documents.

**Symptom.** The copy of a tiered or repartition topic retains 7 days. It deleted older records that its origin still had, although a share group
or a member without a commit had yet to read them. A backfill could expire before the next scan.

**Cause.** The scan read only the committed offsets of consumer groups, every 30 s.

**Fix.** `GroupPositions` also reads share groups' start offsets and the members' assignments. It fails, which suspends the bound, if the
listing can omit groups. A backfill follows a [marker of the last day](bug-no-timestamp-early-deletion.md).

**Test.** `TopicReconciliationIT.keepsOldRecordsForAMemberWithoutACommit` and `keepsOldRecordsForAShareGroup`, `RetentionMarkerTest.backfillFollowsAnEntryOfTheLastDay`

**Cost.** One more request per 200 groups and type in each scan. Without Describe on the cluster, such copies are unbounded, with `copy_unbounded`.

**What remains.** A reader with `assign()` that never commits leaves no state at the brokers, so no scan can find it. Only an unbounded copy protects it, and that
puts the origin's whole remote tier on the target's local disks. `copy_retention_differs` reports the bound from the copy's creation on.
`keepsOldRecordsForAReaderWithoutAGroup` is expected to fail.
