# A fence that Kafka never completes blocks old timestamps

Open. Found by the fault tests. After a full disk or a power loss, a coordinator can leave a fence's transaction [incomplete](../incomplete-transactions.md#what-cannot-be-claimed).
Records with old timestamps or none then wait, with `partition_blocked`. They are lost only if that outlasts the origin's retention, which `offsets_deleted` reports.

A claim cannot replace the fence for them: the broker expires the producer state that a claim relies on. Retiring the transactional ID as if it had expired would need all owners to agree on its
successor, and was not attempted. `OpenSinkBugsTest.copiesOldTimestampsWhileKafkaDoesNotCompleteAFence` is expected to fail.

**Failed attempt.** Writing old timestamps under a claim while the primary ID is stalled made that test pass. But in 8 of 1,000 seeds of `SinkSimulationTest`, the first being 149, the simulation failed; there, a copy was no longer a prefix of its origin.
That trades a reported delay for a wrong copy, so it was undone.

**Not attempted.** A generation in the catalog would give all owners the same successor ID. Its markers fence nobody, so the first owner would have to wait out the former one's connections, 11 minutes by default, as after an expired ID.
`Predecessors` would also have to follow the right to append across the two IDs.
