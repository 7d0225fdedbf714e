# Groups got no position after `__consumer_offsets` gained partitions

**Found by** an independent test based on other replicators' bug reports.

**Symptom.** After an expansion from 8 to 16 partitions and a restart of broker and worker, 7 of 12 groups had no position at other sites. `status` named a state partition that did not exist.

**Cause.** The state topics kept their size, and a worker read the count only at its start. A shard also kept, and exported, the groups that now belong to another partition.

**Fix.** `InternalTopics` adds missing partitions. A shard deletes the stored state of other shards' groups and ignores their records. Kafka loses the offsets of such a group;
it gets them back from the other sites. A running worker exits with a message once an added partition has a record.

**Rejected.** Exiting as soon as the count changes. Brokers keep the former count until they restart, and until then so must the workers.

**Tests.** `OffsetsTopicExpansionTest`, `InternalTopicsIT`.

**Cost.** One metadata request per worker every 5 s. A worker that starts between the expansion and the brokers' restart reports `position_shard_unavailable` until that restart.
