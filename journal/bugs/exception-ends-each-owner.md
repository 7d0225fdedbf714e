# An exception that depends on a record would end each owner of its shard

**Found by** reading the journal. No such input is known, so the tests inject the exception.

**Cause.** Every unexpected exception [ended the worker](../fault-handler.md), and the next owner reads the same record.

**Fix.** A quarantine after repeated exits would need to know the partition, and frames, fetches and produce requests mix many. But each of them calls
code for one partition at a time, so the exception is caught there.

| Where | What is discarded | Report | Retry |
|---|---|---|---|
| Parsing a fetch; validating, decoding or serializing at the origin | The cursor, unsent chunks, and a partly written record | `partition_unreadable` | Within 10 s |
| The sink's callbacks and timers for one partition (`FaultBoundary`) | Its queue and all knowledge of the log, as in a crash | `partition_blocked` | Within 30 s, after a new fence |
| Encoding or compressing a batch | That batch, and the thread's compressor, whose LZ4 stream could pass bytes to another partition's batch | `partition_blocked` | Within 30 s |
| A header scan of the offset syncs | The scan | `offset_lookup_failed` | After 10 s |
| Applying a fetch of commits or checkpoints; importing, converting, seeding, planning or storing positions | The position shard, whose groups wait | `position_shard_unavailable` | Within 2 s |

A failed boundary runs no further callback. An exception in a constructor leaves operations that nobody can cancel, and they must not append later.

**Rejected.** Ignoring the rest of the batch, as for another application's malformed one: a takeover would miss its own last records, and copy them again.

**Tests.** `SinkFaultTest`, `SourceFaultTest`, `PartitionReaderTest`, `ShardSessionTest`, `EvaluationFaultTest` and `LogContinuityIT.rejectsOnlyTheBatchWhoseEncodingFails`. All failed before.
The parsing of a fetch, the partly written record and the compressor's reset have no test.

**Cost and limits.** A retry after an append fences the partition's whole shard again. An `Error`, and an exception in state that partitions share, such as a
connection's frame decoder or checkpoint encoder, still end the worker.

**Mistake.** The first version also let simulations retry past an exception, which used to fail the seed. Their scheduler now fails unless the test allows it.
