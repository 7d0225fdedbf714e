# Groups that grew exhausted the heap at every start

**Found by** an independent model's test at the limits. Later measurements found the other paths.

**Symptom.** 6,000 groups committed one partition each, and then 1,000. The worker reported no limit, and exited with `OutOfMemoryError`. It did so again after each restart, which stopped all copying.

**Cause.** Only a new group was checked against the heap. The first fix also checked new positions and a takeover's counts, and raised the estimate from 350 to 450 bytes per position. That left these gaps:

| Not charged | Size |
|---|---|
| The tables of connections. The 450 bytes had been measured with the other sites stopped. | 300,000 positions of 30,000 groups took 242 MiB at their source, against an estimate of 172 |
| The checkpoints of further sites, and relayed ones | 267 to 313 MiB after those groups had moved once |
| Copied commit metadata, and subscriptions | Up to 32 KiB per checkpoint |
| The records of all shards that load at once, and of those that were then refused | About 100 bytes per position, and all metadata |
| Clamped values, and a decoder's rows of refused positions | 200 and 68 bytes per position |
| An ended shard, which an importer referenced while its source was dark | The whole shard |

**Fix.** `ShardLimits` charges all of these to one `HeapBudget`. At 60% of the heap no group or position is added, at 78% no shard is loaded, and at 80% a shard that still grows is unloaded.
Such a shard keeps its stored state and its log position, and reports `position_shard_unavailable`. Positions share their topic ID and the version in a connection's table, which saves up to 96 bytes each.

Dropping only the metadata that does not fit was rejected: a successor could not tell which positions lack it, and would report them as ready.

**Cost.** A heap admits 2.3 instead of 2.9 million positions, which it could not hold with connected sites. A shard that does not fit is not mirrored until a worker is added or the heap is raised.

**Tests.** `HeapBudgetTest`; the tests of metadata and subscriptions in `HeapLimitTest`, seen failing. [The runs on real processes](../worker-limits.md) cover the rest.
