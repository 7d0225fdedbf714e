# Without the Delete ACL, the brokers could expire records that the origin retained

Fixed for that ACL. **Found by** a review of the [proof](../copy-retention.md#why-no-design-holds-without-that-acl) that this was unavoidable.

**Symptom.** On a nearly full disk the leader gave such a copy estimated limits. They stayed in force without workers, and were too low after the record size had doubled.

**Cause.** The proof assumed that copying must continue without an ACL that the manual requires, and for which `check` fails.

**Fix.** No copy gets a limit, and `FallbackLimits` is deleted. A copy that workers may not trim receives no records while its disk is below `replication.min-free-disk-percent`, with `copy_deletion_denied`.

**Rejected.** Leaving the copy to grow. A full disk stops the site's own producers.

**Cost.** Such a deployment stops copying instead of expiring, and the origin's retention can then delete uncopied records (`offsets_deleted`).

**What remains.** A topic policy that starts to cap an existing copy. The brokers then accept no configs with which they delete nothing. `CopyConfigsTest.copyUnderANewRetentionCapExpiresNoRecordByItself` is expected to fail.

**Tests.** `CopyTrimmerIT.withoutTheDeleteAclACopyKeepsItsRecordsAndStopsOnAFullDisk`, `TopicReconciliationIT.copyOnAFullDiskWaitsForTheDeleteAclAndGetsNoLimit`.
