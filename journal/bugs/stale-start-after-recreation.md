# Copies skipped a recreated topic's first records

**Found by** an independent test of record copying.

**Symptom.** A topic was recreated while its former leader was paused. 500 of 601 records were never copied.

**Cause.** ListOffsets identifies a topic by name, and the former leader answered with the deleted topic's log start.

**Fix.** `listOffsetByTopicId` has the broker confirm the topic ID with an empty fetch, before and after the lookup. Stream starts, out-of-range cursors, backlog reports and a takeover's end offset use it, and its producer states are confirmed in the same way. A metadata request would not do: a broker updates its metadata before its logs.

**Test.** `BrokerLogReaderIT.returnsNoOffsetOfAnotherTopicWithTheSameName`; `StaleLeaderLookupTest`, in which a takeover by name copied nothing

**Cost and limits.** Two more local requests per batch of lookups.

**The offset syncs** had the same mistake, and now also look up by topic ID. They poll every partition's log end, so they confirm the ID only with the first poll of a leader epoch:
a broker never returns to a deleted topic's log. `PartitionReaderTest` and `SyncTopicReaderTest` failed before; the change in `EpochMonitor` has no test.
