# Recreating a topic shortened its copies' retention

**Found by.** The independent test of records. 12 of 24 copies took the new topic's 10 s and deleted 1,200 records that only they held.

**Cause.** `DescribeConfigs` identifies a topic by name. While the former ID's absence was unconfirmed, the new topic's configs were exported under that ID.

**Fix.** Changed configs count only if a listing at least 900 ms after their description still has the ID. The first attempt skipped the description of unlisted topics, which also removed the report of a revoked permission; an existing test caught that.

**Test.** `TopicReconciliationIT.neverExportsTheConfigsOfARecreatedTopicUnderItsFormerId`, which failed before.

**Cost.** A config change reaches copies one cycle later.
