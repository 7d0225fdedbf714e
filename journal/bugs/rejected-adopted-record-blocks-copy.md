# One adopted record that the new topic rejects blocks the whole copy

**Found by** an independent test of the transfer of adopted records, on real processes. The transfer had introduced it.

**Symptom.** After the migration, the origin lowered `max.message.bytes`, or began to compact a topic with keyless records. Its replacement site got no record of that topic, and stayed in `adoption_deferred`.

**Cause.** A sink asks the leader for the configs that a rejected record needs. The transfer did not, and the reconciler altered no reserved topic.
The same mistake was in the ordinary path: the reconciler ignored a sink's requests for a copy that is no longer exported, such as one of a lost origin.

**Fix.** `TransferLimits` compares each page with the topic's configs, and makes the sink's requests. It does so before the page is sent, because each rejection would leave aborted duplicates. The producer's batches fit the limit.
The reconciler follows the requests for a reserved copy that waits for them, and for a copy that is not exported.

**Cost.** One `DescribeConfigs` and one more encoding of the records per page. If a topic policy forbids the necessary limit, the copy waits until the policy changes. That holds all of its partitions, whereas a sink holds one.

**Tests.** `PeerAdoptionIT.copyAcceptsAdoptedRecordsFromBeforeItsOriginLoweredTheSizeLimit`, `copyAcceptsAdoptedRecordsFromBeforeItsOriginWasCompacted` and `writableCopyOfALostOriginFollowsTheRequirementsOfItsSink`.
