# `status` said that a topic does not exist while all brokers were down

**Found by** an independent test of the operator's tools.

**Cause.** When every broker has failed, Kafka's `NetworkClient` returns to the bootstrap addresses. That empties the metadata and increments its version, which readers took for a response
without the topic. Appenders made the same mistake.

**Fix.** Both ask `TopicMetadata.findAccessError`, and report "No broker answers metadata requests" until a response arrives.

**Test.** `BatchedLookupTest.reportsUnreachableBrokersInsteadOfAMissingTopic` failed before. **Cost.** None.
