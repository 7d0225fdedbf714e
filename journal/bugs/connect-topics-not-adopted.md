# Remote topics of a Kafka Connect cluster could not be adopted

**Found by** reading the documents. With Connect or Strimzi, they had to be deleted and copied again, which destroyed the records that their origins no longer had.

**Cause.** The offset topic, the group and the connector had the fixed names of dedicated mode.

**Fix.** `migration.connectors` names them per flow. `convert-mm2` only points to the setting, because a connector's JSON lacks its cluster's names. With a wrong topic or connector name,
partitions have records but no progress, and wait with `adoption_deferred`.

**Test.** `BrokerTargetClusterIT.readsTheProgressOfAListedConnector` and `listedConnectorRunsWhileItsGroupHasAMember`. One fails if any of the three names is replaced by that of dedicated mode.
No test runs Kafka Connect.
