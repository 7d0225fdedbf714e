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
| `fdb6514`: `ChaosIT` below 8 cores | A defect that needs replicas, a leader or coordinator change, `pause-coordinator` or `empty-disk`. The rate falls from 30 to 10, partitions from 6 to 3 and groups from 30 to 12. | Unchanged with 8 or more cores. The default build is stricter, because the test was opt-in. No test option selects the full variant on fewer cores, as `-Dchaos` did. |
| `a5a2219`, `4efb1d1`: CPU priorities in `chaos` | A defect caused by the checkpoint thread's higher priority in a privileged worker, such as starvation of the data lane: `-XX:ThreadPriorityPolicy=0` overrides the shipped value of 1. | Limits, seeds and schedule are unchanged. A higher priority for the shaper and checker removes only testbed delay. `4efb1d1` removes the workers' priority over the brokers that `a5a2219` gave them. |

## Changes that keep their limits

| Change | Verdict |
|---|---|
| `92809ae`, `0a0181a` | Stricter: a maximum commit age above 10 s is a violation, and a worker's own exit fails `chaos`. Only new maxima are added to the violation count. |
| `6b8970f`: unfinished end offset checks | Stricter; nothing new can pass. A run waits for them, and `ChaosIT` fails if one remains. The `chaos` command only reports `outstanding_count`. |
| `965bf58`, `3664bfc`: observer connections, one more observation | Ages remain upper bounds; only measurement delay is removed. |
| `43bd54f`, `3761c8e`: checker's collector, topic names | No check changes. The load no longer has colliding hash codes, so gains across these commits are not the replicator's alone. |
| `4540da7`: class archives | Same limits and seeds, with less competition for cores. |
| `58d68e9`: no bytecode verification in the small JVM profile | Same checks. Workers restart faster than with the shipped options, so a marginal P5 violation after a restart can pass. So can a class that would raise `VerifyError`, if only these JVMs load it. |
| `c1b4d97`: two Failsafe executions | As strict: the tag filters are complementary, so every test still runs. Tests with their own testbed no longer compete with the shared one for cores. |
| `38f1e5b`: restored origin | Stricter: `LostTailIT` keeps its assertions and adds reused leader epochs, with a running and a restarted target. `InMemoryOrigin` now validates the last record itself, so the sink tests do not cover `ValidatingCursor`; `ValidatingCursorTest` and `LostTailIT` do. `RecordQueueTest` resolves a divergence explicitly and keeps its expected values. |
| `385bd78`, `f6789ea`, `c041dfa`, `8ca38a8` | Added scenarios, seeds and assertions. `Seeds` still fails on any seed. `MigrationIT` now runs only with SASL. |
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
