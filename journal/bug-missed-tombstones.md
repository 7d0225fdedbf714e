# A tombstone that expired before it was copied was not reported

The loss is unavoidable; its silence is fixed. **Found by** reading the documents.

**Symptom.** After a lag above `delete.retention.ms`, a deleted key stayed in the copy without an incident.

**Cause.** Kafka's cleaner ignores readers, and the gap that it leaves looks like that of a superseded value.

**Fix.** The cleaner keeps a tombstone for `delete.retention.ms` after it has removed the key's values. `MissedTombstoneDetector` therefore reports a gap
unless one of three times is more recent than that: the copy's creation, the time at which this owner last had everything, or the timestamp of the record before the gap.
The last one needs no stored state, so it survives a takeover.

| Rejected by reasoning | Why |
|---|---|
| The stored lag of the shard | One paused topic would raise the incident for all compacted topics of its worker. |
| Only the record's timestamp | Every takeover during the first copy of an old topic would raise it. So the catalog stores the creation time. |

**Test.** `MissedTombstoneTest`

**Cost and limits.** The incident is also raised for a gap of superseded values or markers, and after a takeover for backdated records.
It is missed if the origin is no longer compacted, or if the lag is below 10 s. The key stays until the copy is rebuilt:
`OpenRecordBugsTest.copyDeletesAKeyWhoseTombstoneExpiredBeforeItWasCopied` is expected to fail.
