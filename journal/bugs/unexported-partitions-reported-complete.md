# A target was complete while its origin failed to export partitions

**Found by** an independent test of the operator's tools.

**Symptom.** North's workers lacked DescribeConfigs on a new topic, or could not write their catalog when a topic gained a partition. East lacked those records, but showed 0.4 s of lag; `/ready` was 200 and `verify` exited with 0.
For the added partition, `failover` also exited with 0, although the group's commit there was not mirrored.

**Cause.** The exports and the source's summary of a group covered only what the stored catalog had.

**Fix.** Directly after each listing, the leader also sends the topics that its catalog should export but does not. `MissingCopyTracker` counts them like copies that cannot be created.
A group with an unconverted commit beyond the catalog's partition count is `checkpoint pending`. One in an unknown topic was already `partly mirrored`.

**Rejected.** Sending the age of the last complete cycle: a slow cycle would raise the lag of all topics although none is missing, and an unreadable topic does not fail the cycle.

**Test.** `MissingCopyStatusTest.partitionsThatTheirOriginFailsToExportLag`, `TopicReconciliationIT.topicWhoseConfigsAreUnreadableCountsAsUnexported`, `FailoverEvidenceTest.waitsForACommitInAPartitionThatTheSourcesCatalogLacks`.
In both reproductions, `/ready` is now 503, and `verify` and `failover` exit with 1.

**Cost.** One lookup per topic and cycle, and one field in the exports. Both sites must be upgraded. While a cycle waits for a timeout, the next listing waits too.
