# `failover` missed a Streams input that has no commit

**Found by** an independent test of the operator's tools.

**Symptom.** With `group.protocol=streams`, an application gains an empty input after its move. The failback exits with 0, Kafka refuses the changed topology, and 0 of 50 records are processed.

**Cause.** `SubscriptionInspector.listTopicsOutsideTopology` compares the target's topology with committed positions, and Streams commits nothing in an empty input.

**Fix.** The site where the group last ran reports the inputs of its topology, and the target reports the origins that its own lacks. A topic in both lists gives `would skip`.

**A dark source** reports nothing. An origin that the local topology lacks is then `subscription unknown`, or `would skip` once it is declared; see `DeclaredSubscriptionTest.storedStreamsTopologyThatLacksAnOriginIsRefusedWhileTheSourceIsDark`.

**Failed attempt.** Seeds reach the target beforehand, so a seed that is not passive was counted as a subscription. The test and the reproduction both failed again: a new origin is seeded by inference first,
and a later subscription does not change that seed. The topology would have to be part of the checkpoints.

**Cost.** Two fields in the query's response. Both sites must be upgraded.

**Test.** `FailoverEvidenceTest.storedStreamsTopologyAtTheTargetMustCoverAnInputWithoutACommit`, which accepts `subscription unknown`.
