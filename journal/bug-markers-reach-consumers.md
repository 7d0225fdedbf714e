# Fence markers stop clients that do not skip control batches

Open. Found by an independent test of other projects' bug reports: kafka-python 2.0.2 delivers a marker as a record, and a deserializer then fails at each start.

Every copy has markers, because they fence former owners. No fix was attempted; it needs fencing that writes nothing to the copy.
`OpenRecordBugsTest.copyOfANonTransactionalTopicHasNoMarker` is expected to fail.
