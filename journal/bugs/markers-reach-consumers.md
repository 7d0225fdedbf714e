# Fence markers stop clients that do not skip control batches

Open. Found by an independent test of other projects' bug reports: kafka-python 2.0.2 delivers a marker as a record, and a deserializer then fails at each start.

Every copy has markers, because they fence former owners. These ways to fence without one were examined by reasoning; none was built.

| Option | Why it loses exactly-once |
|---|---|
| Raise the epoch with the new owner's first batch | That batch's content depends on where the copy ends, which is unknown until the former owner is excluded. Its last batch can arrive between the read and the write. |
| Raise it with an empty batch | Brokers reject a batch without records. |
| Only compete for the next sequence, as a claim does | The loser is acknowledged as a duplicate and continues, so both owners write. With old timestamps, the broker forgets the sequence within 10 minutes. |
| Remove the marker afterwards | `DeleteRecords` removes only a prefix. That would hide the first marker, and no later one. |

A marker is the only entry without a record that a client can have appended. Workers of a6ff76c also stop only at a marker, so a rolling upgrade needs them.
`OpenRecordBugsTest.copyOfANonTransactionalTopicHasNoMarker` is expected to fail.

A planned handover could do without a marker: the former owner would store its end and sequence, and one successor would win that entry by its order in the sync topic. Not built.
It would be a third way to take over, and the first crash would still write a marker that stops such a client.
