# `failover` misses a Streams input that has no commit

Open; no fix was attempted. **Found by** an independent test of the operator's tools.

**Symptom.** With `group.protocol=streams`, an application gains an empty input after its move. The failback exits with 0, Kafka refuses the changed topology, and 0 of 50 records are processed.

**Cause.** `SubscriptionInspector.listTopicsOutsideTopology` compares the target's topology with committed positions, and Streams commits nothing in an empty input.
A fix needs the source's topology at the target.

**Test.** `FailoverEvidenceTest.storedStreamsTopologyAtTheTargetMustCoverAnInputWithoutACommit` is expected to fail.
