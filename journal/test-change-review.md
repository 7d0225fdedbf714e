# Review of the changes from `b55275c` to `3dae025`

A fault test that was wrong must be replaced by one as strict. A model that wrote none of these changes read the diffs and
ran only `DivergenceSearchTest`. Everything else below is derived from the code. [test-changes.md](test-changes.md) covers
earlier commits.

## Changes that are not as strict

| Change | What can now pass | State |
|---|---|---|
| `643bef8`: checkpoint age at a restarted site | P5 is suspended for all groups, from and to North, until the last offsets partition has loaded (17 to 44 s at the full load). A group whose partition loaded first can be that much later. P4 is sampled only every 6 s meanwhile. | `c7bbce9` reports the time as `coordinator_load_s`. Ending the suspension per offsets partition would be as strict. |
| `02d5abe`: the demo below 8 cores | Any cost per record, partition or group: the load has 4 partitions, 18 groups and records of 100 KB. | The demo prints this since `654b8d4`. Limits are unchanged. |
| `b0d7294`: the first fault waits for all first translations | A defect that needs a fault before a group's first translation. | The reason holds, a late first position still violates P5, and docs/testbed.md states the gap. |
| `2dbeac7`: end offsets from every replica | A position past the end, if a replica fails to answer and a later leader answers after the copy has grown. | The old check gave false reports. Unfinished checks count as outstanding since `6b8970f`. |
| `4480475`: `LostTailIT` accepted a surviving worker | Any number of exits, for any cause. | Undone by `962cf1a`. The original test was right: a surviving sink missed lost records (`9d291d9`). |

## Changes that keep their limits

| Change | Verdict |
|---|---|
| `92809ae`, `0a0181a` | Stricter: a maximum commit age above 10 s is a violation, and a worker's own exit fails `chaos`. Only new maxima are added to the violation count. |
| `fdb6514`: `ChaosIT` in every build | Stricter than an opt-in test. Below 8 cores it has a lighter load and no broker faults. |
| `965bf58`, `3664bfc`: observer connections, one more observation | Ages remain upper bounds; only measurement delay is removed. |
| `43bd54f`, `3761c8e`: checker's collector, topic names | No check changes. The load no longer has colliding hash codes, so gains across these commits are not the replicator's alone. |
| `4540da7`, `58d68e9`, `a5a2219`, `4efb1d1`, `c1b4d97`: class archives, JVM options, priorities, test order | Same limits and seeds, with less competition for cores. |
| `38f1e5b`, `385bd78`, `f6789ea`, `c041dfa`, `8ca38a8` | Added scenarios, seeds and assertions. `Seeds` still fails on any seed. `MigrationIT` now runs only with SASL. |
| `40cba19`, `393846a`: `CompressionPolicyTest` | Rewritten for the new policy; it covers no promise. |
| `447de67`: `FlowControlTest` | Changes the workload of two tests from the previous commit, and lowers one bound from 3,000 to 2,100 records. Neither covers a promise. |
| `82436ef`, `02d5abe`: fuzz targets | Jazzer's `Unsafe` sanitizer is off, and the position query has two fuzzed fields instead of all. |

Other edits adapt fixtures to new signatures. The simulations run compression and offset commits on the caller's
scheduler, so they cannot find a race between those threads.

## Product findings

| Finding | Evidence | State |
|---|---|---|
| A copy stores timestamps below -1 as -1, so subscription validation saw a divergence at a takeover (P2). | Sink simulation: the copy was 0, 1, 2, 0, 1, 2. | Fixed in `654b8d4` |
| After a restore and then a lost tail, the divergence search entered the older history (P2). | Sink simulation: three records were copied twice. | Fixed in `654b8d4` |
| If most workers could not reach one site, the others got all shards of all flows. | Code | Fixed in `cc10afa` |
| A removed, waiting position kept a closed shard's state reachable. | Code | Fixed |
| `BootstrapProbe` omits a server that answers 300 ms late for the life of the process, also when clients bootstrap again. | Code | Open; at least two servers remain |
| No test covers the exit code of `failover` for a dark source. | Code | Open |

Reading found no defect in buffer reuse, split frames, the compression and commit pipelines, the checkpoint relay,
position blocks and queues, `RecentRanges` or the leases. It missed that the 12 bulk produce connections of `4bb6f39`
overlapped those of the sink's reads, which the full-load demo found as a checkpoint age of 16.8 s (`3dae025`).

## Structure

The worker's imports follow the package table in docs/architecture.md, although `ArchitectureTest` checks only for cycles
and non-public Kafka classes. It does not cover the testbed, whose `load` package uses such classes in three files.
`checkpoint` is one package of 50 files.
