# One partition stops a consumer's other partitions

Fixed. **Found by** a review of the code, independent tests of the gateway, and an independent model's history check, in four forms.

**Cause.** Clients retry a whole OffsetFetch or commit if one partition fails, and Kafka has no error that they all confine to a partition: Java throws or retries all, librdkafka drops the partition, and an omitted one gets the reset policy.
Each partition therefore needs an answer.

| Partition | Symptom | Fix |
|---|---|---|
| It has no leader. | No record of the others, because its offset could not be converted | Its position is computed from the commit's leader epoch or the workers' checkpoint, with the stored history. An unchanged commit is acknowledged. Any other gets a retriable error. |
| It is not mirrored. | The same; the workers reported it as undecided for ever. | The workers report the exclusion. Its start is the lowest number that its offset can get, and its commits are handled likewise. |
| It was deleted. | Each commit timed out, because position 0 counted as a rewind of the connection's earlier commit. | OffsetFetch drops that entry when it answers for a placeholder. |
| Its local name does not exist, and is denied. | Java consumers threw `TopicAuthorizationException`. | A placeholder ignores the broker's denial. The topic's own check remains. |

A leaderless partition still blocks if its offset has no leader epoch or is in a copy, and the workers have no single current checkpoint, as in a conflict. Position 0 would instead repeat the whole partition at all sites.

**Test.** `PartitionIsolationTest`, and two cases of `GatewayStartTest`.

**Cost.** An advance in a partition without a leader cannot be committed until the leader returns. The first fix acknowledged it without storing it, which an independent model's test reported as a false success.
A further independent test showed the cost: a Java member retries its automatic commit before it rejoins, and reads no partition meanwhile. A delay was preferred to the false success.
An origin's offset could be stored without a lookup, which was not tried; `advanceInALeaderlessPartitionIsStored` is expected to fail.
 The queries have new fields, and workers of the previous release block as before.
