# Copies skipped a recreated topic's first records

**Found by** an independent test of record copying.

**Symptom.** A topic was recreated while its former leader was paused. 500 of 601 records were never copied.

**Cause.** ListOffsets identifies a topic by name, and the former leader answered with the deleted topic's log start.

**Fix.** `listOffsetByTopicId` has the broker confirm the topic ID with an empty fetch, before and after the lookup. Stream starts and out-of-range cursors use it. A metadata request would not do: a broker updates its metadata before its logs.

**Test.** `BrokerLogReaderIT.returnsNoOffsetOfAnotherTopicWithTheSameName`

**Cost and limits.** Two more local requests per batch of lookups. A takeover's lookups, backlog reports and translations still query by name.
