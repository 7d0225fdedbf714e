# `check` passed for settings under which a promise breaks

**Found by** an independent model's comparison of the manual with the code.

**Symptom.** It only warned of unflushed topics, short retention, two replicas, a missing compaction lag of `__consumer_offsets`, and a cluster without an authorizer. It did not notice Kafka 4.3 and 4.4, which can [skip markers](kafka-skips-markers.md).

**Cause.** These include Kafka's defaults, and the file had no way to accept one.

**Fix.** Each is a `Risk`, and fails the check unless `accepted-risks` names it. The minor release follows from each broker's highest supported `metadata.version`: 30 is 4.3, and 31 to 33 are 4.4, by `MetadataVersion` of Kafka 4.4.0. A fixed patch release of those needs the acceptance too.
The setting is in no configuration digest, because it changes no worker's behaviour.

**Cost.** A script that runs `check` against default Kafka now fails until the file is changed. Workers of 0.3.0 refuse the new key.

**Test.** `SettingsCheckTest.unsafeTopicFailsUntilItsRiskIsAccepted`, `failsIfABrokerMaySkipMarkers` and `smallOffsetsSegmentsNeedACompactionLag`; `SecuredDeploymentIT`. The tests of other settings now accept the risks of their brokers.
