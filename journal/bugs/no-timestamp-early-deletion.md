# A copy deleted recent records that have no timestamp

**Found by** an independent test of record copying.

**Symptom.** With `retention.ms` of 60 s, the copy deleted all 198 records while its origin kept them. The youngest was 21 s old.

**Cause.** Kafka expires a segment by its largest timestamp, and by the file's modification time only if it has none. The copy's segment
had one: that of the fence's marker.

**Fix.** Retention deletes only a prefix of a log, so any entry protects all later ones. `FencedLog` writes a marker before such a record if the
newest timestamp is over 5 minutes old, and the catalog adds 10 minutes to that copy's `retention.ms`. The same rule, with a day, protects a
backfill in a copy that [retains less than its origin](unread-records-expire.md).

| Rejected by reasoning | Why |
|---|---|
| Only a marker after the records | It can roll the segment, and then protects nothing before it. |
| Giving the batch a timestamp | The broker recomputes it from the records. |
| Unlimited retention and `DeleteRecords` | It needs an ACL that deployments lack. |

**Test.** `RetentionMarkerTest`, whose three cases fail without the marker; `CopyConfigsTest.copyWithARetentionMarginFollowsItsOrigin`

**Cost.** Such a copy retains 10 minutes more, and gets up to one marker per partition in 5 minutes, which its next batch waits for.
