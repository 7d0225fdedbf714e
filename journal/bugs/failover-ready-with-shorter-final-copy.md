# `failover` was `ready` although only the source held unread records

**Found by** an independent test of the operator's tools.

**Symptom.** An origin deleted a topic, or its site was removed, while the target lagged. `failover` exited with 0, and the group missed 500 records that its source held.

**Cause.** An unfinished deleted topic counted only if the target lacked the partition or the group's position. Records between the ends of the two copies were not considered.

**Fix.** Both sites report the origin positions at which such copies end, and a shorter copy at the target gives `would skip`. If only the source knows of the deletion, the move waits while the origin is reachable.

**Test.** `FailoverEvidenceTest.targetNeedsAllUnreadRecordsOfTheSourcesCopyOfADeletedTopic` and `waitsUntilTheTargetKnowsThatAnUnfinishedTopicIsDeleted`.

**Cost.** One entry in a query's response per position in a deleted topic. Both sites must be upgraded. Copies that end in different incarnations give `would skip` even if the target's is the longer one.
