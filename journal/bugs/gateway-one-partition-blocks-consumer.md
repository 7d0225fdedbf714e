# One partition stops a consumer's other partitions

Fixed. **Found by** a review of the code, independent tests of the gateway, and an independent model's history check, in four forms.

**Cause.** Clients retry a whole OffsetFetch or commit if one partition fails, and Kafka has no error that they all confine to a partition: Java throws or retries all, librdkafka drops the partition, and an omitted one gets the reset policy.
Each partition therefore needs an answer.

| Partition | Symptom | Fix |
|---|---|---|
| It has no leader. | No record of the others, because its offset could not be converted | Its position is computed from the commit's leader epoch or the workers' checkpoint, with the stored history. An unchanged commit is acknowledged, and an advance is stored. |
| It is not mirrored. | The same; the workers reported it as undecided for ever. | The workers report the exclusion. Its start is the lowest number that its offset can get, and its commits are handled likewise. |
| It was deleted. | Each commit timed out, because position 0 counted as a rewind of the connection's earlier commit. | OffsetFetch drops that entry when it answers for a placeholder. |
| Its local name does not exist, and is denied. | Java consumers threw `TopicAuthorizationException`. | A placeholder ignores the broker's denial. The topic's own check remains. |

**An advance without a leader** took three attempts. The first acknowledged it without storing it, which an independent model's test reported as a false success.
The second answered a retriable error, and a further independent test showed that a Java member retries its automatic commit before it rejoins, and reads no partition meanwhile.
Now an origin's position is decoded with the stored history, and stored as a direct consumer's would be. In a copy, the broker's offset is stored again, with the position as its metadata (`ClampedCommit`).
The cache of the former leader's offsets was rejected, because the commit can reach another gateway than the fetch. An error that is not retriable would end applications in each short election.

A start no longer needs a single checkpoint: in a conflict the workers name the site's own, and an origin's commit without a leader epoch gets it from the history.

**Still open.** A rewind, and a client's own metadata in a copy, get the retriable error. A copy has no start if the workers have no checkpoint, as for an excluded group. Position 0 would repeat the whole partition at all sites,
and a position that encodes the local offset has no room for the leader epoch, so it would skip after an unclean election.

**Test.** `PartitionIsolationTest`, in which the last two are expected to fail, `LogNumberingTest.decodesOnlyThePositionsOfItsChain`, and three cases of `GatewayStartTest`.

**Cost.** Until a leaderless copy's next commit with a leader, other sites and lag monitors see the earlier offset. The queries have new fields, and workers of the previous release block as before.
