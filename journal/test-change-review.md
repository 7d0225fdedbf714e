# Review of test changes

A fault test that was wrong must be replaced by one as strict. For each range of commits, a model that wrote none of them read
the diffs. [test-changes.md](test-changes.md) covers earlier commits.

## From `a0effeb` to `75d8c9b`

The verdicts are derived from the code. [position-age-check.md](position-age-check.md#independent-review) covers the testbed's check of P5.

### Coverage that was lost and is restored

| Change | Restored in |
|---|---|
| The new `PositionSimulationTest` allows 10 s where the old one required the exact position after 2 s. It also lost `detectsRemovalOfClamping`. | `ConvergenceSimulationTest`, with 100 seeds, one group and no members |
| A returning site's unexported commit fell from 900 to 110, below the other sites' | `PositionMirrorTest` has both |
| `CatalogCodecTest` accepted either key prefix for any entry | The prefix is exact per entry type |
| `StallMonitorTest` was the only unit test of closing connections to a fenced broker | `FencedBrokerTest`, for queued requests |

### Changes that are not as strict

| Change | What can now pass |
|---|---|
| `PositionSimulationTest` tolerates violations; the old one tolerated none, but had neither these oracles nor state loss | `STATE_ISOLATION` in 2% of the seeds and `REPORTED_AGE` in 1%, for any cause. After a state loss, `BOUNDED_REPEATS` and both `FAILOVER` oracles in 1% each. |
| Its oracles have exemptions | A start without an offset before one is due; a conflict after a commit that replaced an unread translation; any repeat or lost rewind before a permitted conflict. P5 restarts after a failover, instead of being extended by it. |
| `PositionConflictTest` and the batch job of `SkipPreventionTest` shorten `max-overlap` and commit more often | A translation between independent consumers before the conflict is reported. That is the merge rule's stated cost. |
| `ConnectionPoolTest` expects more than one lease for a stalled key instead of 100 | Requests of that key that wait. The test is newer than a0effeb. |

### Changes that keep their limits

| Change | Verdict |
|---|---|
| Both `detectsDuplicatesIf` tests disable fencing in the simulated log | The same oracle must fail, now with one partition affected instead of all. |
| `blocksOnForeignRecordUntilDeletedOrAccepted` is removed | Copying now continues by design. `ForeignRecordTest` checks the report and the copy. |
| The simulated coordinator commits empty transactions; the log reader reports an earlier epoch as a truncation | `BrokerTransactionClientIT` confirms the first. The second adds cases. |
| `MissingMarkerTest` drops markers of one topic instead of three; `BrokerGroupWriterIT` has no transactional appends | Transactions no longer write to the other two. |
| `commitBeforeAnAdoptionRewindsNoSiteThatHasItsOwn` expects 100 everywhere | Still exact; it follows from merging by progress. |
| `ConfigConverterTest` | Transforms, filters and differing flows are refused instead of noted, and `north.pole` is now mirrored. Each is asserted. |
| `FetchedPartitionTest`, `SiteAggregatorTest` | Another exception type; a second report, without which the estimate would be null for another reason. |
| `BootstrapProbeIT` and `ResponsiveBrokersTest` are removed with their classes | `ClusterMetadataServiceTest` has their cases, without real sockets. |

## After `bc58c34`

No bound of a promise and no condition of a violation changed. The verdicts are derived from the code, unless they name a run.

### Changes that are not as strict

| Change | What can now pass | State |
|---|---|---|
| `6f2b1fc`: `/ready` waits for the backlog, and so do the failbacks of `chaos`, the demo and the multi-host `recovery` benchmark | A defect that needs a failback onto clamped positions under load. Lower failback repeats across this commit are due to the later move. | Open. `OutageFailoverIT` still moves real consumers onto clamped positions and kills the target's workers, but its brokers have not restarted. `PositionSimulationTest` moves onto lagging copies under faults. |
| `12cee56`: `SiteFaults.waitUntilReady` restarts its 2 minutes whenever the backlog halves | A `/ready` that is wrongly 503 for over 2 minutes, because a new minimum of the steady backlog can also be a halving | Accepted: the old timeout covered no backlog. The wait is bounded by about log2(backlog) timeouts, and P5 is checked meanwhile. |
| `e1b4b5a`, `8de7afa`: `late_clamp_distance_max` | `translation_error_max` is 0 for a translation that is too low and later changes, if the group committed within 10 s of the record's arrival. The checker does not know whether the position was the copy's end. Contrary to a comment in `PositionHistory`, it need not violate P5: record at 0 s, commit at 9 s, wrong position from 11 to 12 s. | The two fields together are as strict: their maximum is at least the old value. Only two zeros show exact translation. |
| `150a5d3`: no bytecode verification for the release's workers | A class that would raise `VerifyError` and that no unit test loads. No test starts a worker process with verification any more. | Reverted |
| `150a5d3`: larger initial heaps and shared class archives in the small profile | A marginal P5 violation after a restart, because workers start faster | Accepted: limits and the benchmark profile's workers are unchanged |

### Changes that keep their limits

| Change | Verdict |
|---|---|
| `8c7610e`, `6fade06`: `SinkSimulation` | Stricter. The existing test keeps its steps, faults and assertions, and only the new one compacts the origin. The new one skips its completeness check if a marker stays rejected, which a run counted for 36 of 1,000 seeds. Order and uniqueness are checked for all. |
| `ca75e30`, `8c7610e`, `6fade06`: the broker models | Producer states agree with `ProducerAppendInfo` and `ProducerStateEntry`, and `FencingContract` has a test for them. Markers are dropped only on request. The modelled compaction never removes a marker's record. |
| `eaa16d6`: `PositionSimulationTest` | Stricter: two of three draws without a fault now drop or resend markers. The other faults keep their probabilities. Markers are resent before convergence is checked, so progress during the stall is left to `MissingMarkerTest` and `IncompleteTransactionIT`. |
| `1b3a035`: the paused owner in `IncompleteTransactionTest` | As strict: the former owner must not even subscribe, and the copy is compared exactly. |
| `24a16c3`, `6f2b1fc`: incident names, `ReadinessTest` | Renamed or moved assertions, and added ones. |
| `9c0a5c6`: `ArchitectureTest` | Stricter: it checks the package order, and allows only Kafka classes that are annotated as public. |
| `150a5d3`: one Checkstyle module, `-T2` | As strict: a violation inserted into each of the four modules was reported. The modules with tests still run in sequence. |
| `150a5d3`: shaper ticks of 20 ms, slower polling | Harbor's link, the only one that P6 is checked on, keeps 2 ms. Failbacks start up to 1 s later, and a site's start is noticed up to 75 ms later per wait. No test or seed was removed. |

Other edits add tests, move them or adapt fixtures. Both simulations draw more random numbers, so a seed can select another history than before.

### Product findings

The review searched for a counterexample to P2 in [claims](incomplete-transactions.md).

| Finding | Evidence | State |
|---|---|---|
| Any batch after a claim marker counted as copied, also a former owner's in a log that had lost all records. | Scenario test: the copy was 3 instead of 3, 0, 1, 2, 3, and no problem was reported. | Fixed in `7aa4d59`. The sink simulations pass seeds 0 to 999 at `a7cfc20`. |
| The sequences of two claims without producer state met after 65,536 records, where a paused owner's first batch is accepted. | Code | `7aa4d59` moves that to over 800 million records for adjacent markers. It is not excluded. |
| Seed 8957 of `SinkSimulationTest` does not guard the check in `GapScan` for a successor with a new producer ID. | With that check disabled, `SinkSimulationTest` and `FormerOwnerTest` pass, already at `bc58c34`. | `TakeoverValidationTest.ownerTakesTheBatchAfterAnotherProducersMarkerForASuccessors` fails without the check |

The assumptions about sequences, deduplication and markers of an equal epoch agree with Kafka's source. A claim marker that the
cleaner has emptied is read as a missing offset, which also stops a former owner.

## After `6ff8d8b`

No test was run for this review; the verdicts are derived from the code and from Kafka's source. No bound of a promise, seed or
fault schedule changed.

### Changes that are not as strict

| Change | What can now pass | State |
|---|---|---|
| `276d83e`: the clients of `chaos` end a connection attempt after 3 s | A write that waits up to Kafka's default of 10 to 30 s for a connection to a paused broker. The change followed a P1 violation of 11.5 s. | Accepted: the wait is in the stock producer, whose request timeout was already 3 s for the same reason. The review did not establish whether the workers' connections helped to fill that broker's accept queue. |
| `4891cce`: `PositionSimulationTest` waits up to 200 ms more for a moved consumer's first offset fetch | A translation that needs 200 ms more after arbitrary moves, and only while a transaction is open then. The change followed a failure of seed 46548. | Accepted: a real consumer retries that fetch, and the episode is meant to commit before it resolves conflicts. No assertion changed. The false conflict that the seed reached is now a limit in docs/positions.md. |
| `7d4592e`: `LostTailIT` has one broker at East and at Harbor | A defect that needs several brokers at a site without faults. | All faults are at North, which is unchanged, as are the assertions. |
| `7d4592e`: no bytecode verification in integration tests, and no optimizing compiler for the release's workers | A class that would raise `VerifyError`, if only those JVMs load it. | Unit tests and the release's workers still verify their classes. |

### Changes that keep their limits

| Change | Verdict |
|---|---|
| `e149496`: only committed partitions of a stock consumer are acknowledged | As strict. `SubscriptionState.allConsumed` omits partitions without a valid position, so the old checker demanded translations of commits that did not exist. |
| `123e037`: the lost range in `LostTailIT` | As strict: both ends are still compared exactly. |
| `fabc386`: precise lag earlier; `b2330f9`: the shaper's priority | The end of a recovery is defined as before and remains an upper bound. Both remove delay of the testbed, the first up to 1.8 s, so gains across them are not the replicator's alone. |
| `6c85d4f`: the observer's own thread; `b70b4bc`: the demo's collector | Ages remain upper bounds. Gains across them are not the replicator's alone either. |
| `4f51760`: only the testbed limits a worker to six collector threads | Benchmarks keep their setting, which is no longer the shipped one. |
| `ec33ae0`: a tick's records are generated before they are sent | Undone by `f8231cf`. |
| `396b0ed`: `StallMonitorTest` | Stricter: two delays are shorter. |
| `b05de39`: `SinkIT` | Stricter: large batches are also sent uncompressed and with LZ4. The higher `max.message.bytes` applies only to that test, whose uncompressed batches need it. |
| `627297a`: `CompressionPolicyTest` | One test first spends encoding time and keeps its expected values; a new one covers the idle encoder. |
| `e82ecad`: stored tails in `SinkSimulation` | A separate random generator leaves the faults' generator alone. A third of the seeds store no tail, so the backward search runs in fewer takeovers than before, and the new path in the others. |
| `14a165a`: `InMemoryOrigin` ignores an unknown fingerprint | It ignored the null that this value replaces. `RestoredOriginTest` and `RestoreSimulationTest` use the real origin. |
| `5db74c0`: replication delay in the simulated cluster | Zero except in the new test. The model's `hasIdleConnection` is not the real pool, and it has no coordinator routing. |
| `e3f6d6c`, `735c8ca`, `f3ced1b`, `d5e4d36` | Added assertions, report fields and JVM options. |

### Product findings

Reading found no lost, duplicated or corrupted record, skipped position or budget overrun. It covered the stored tail, direct
produce buffers, compression on other threads, early epoch confirmation, lazy offset syncs, the second zstd stream, template
prediction, the partition table and the overlapped position transaction.

| Finding | State |
|---|---|
| The back-off of a large metadata update counted towards the 1 s after which `StallMonitor` closes its connection. | Fixed in `9f45426` |
| After an abort, `ImportProgress` advances before the deferred clamped positions are written, so the reported age is too low for them by 1.5 s or more. A rewind still clears the unclamped value at once. | Open; it can cost only repeats |
| The link thread can parse a Protobuf message while `LibraryPreloader` initializes that library. | Open; no cycle of class initializers is known |
| A worker that cannot reach its brokers keeps another site's directory connection for 3 s, instead of refusing it (`9e0281b`). | Open; a delay only |

## From `b55275c` to `3dae025`

Only `DivergenceSearchTest` was run. Everything else below is derived from the code.

### Changes that are not as strict

| Change | What can now pass | State |
|---|---|---|
| `643bef8`: checkpoint age at a restarted site | P5 is suspended for all groups, from and to North, until the last offsets partition has loaded (17 to 44 s at the full load). A group whose partition loaded first can be that much later. P4 is sampled only every 6 s meanwhile. | `c7bbce9` reports the time as `coordinator_load_s`. Ending the suspension per offsets partition would be as strict. |
| `02d5abe`: the demo below 8 cores | Any cost per record, partition or group: the load has 4 partitions, 18 groups and records of 100 KB. | The demo prints this since `654b8d4`. Limits are unchanged. |
| `b0d7294`: the first fault waits for all first translations | A defect that needs a fault before a group's first translation. | The reason holds, a late first position still violates P5, and docs/testbed.md states the gap. |
| `2dbeac7`: end offsets from every replica | A position past the end, if a replica fails to answer and a later leader answers after the copy has grown. | The old check gave false reports. Unfinished checks count as outstanding since `6b8970f`. |
| `4480475`: `LostTailIT` accepted a surviving worker | Any number of exits, for any cause. | Undone by `962cf1a`. The original test was right: a surviving sink missed lost records (`9d291d9`). |
| `fdb6514`: `ChaosIT` below 8 cores | A defect that needs replicas, a leader or coordinator change, `pause-coordinator` or `empty-disk`. The rate falls from 30 to 10, partitions from 6 to 3 and groups from 30 to 12. | Unchanged with 8 or more cores. The default build is stricter, because the test was opt-in. No test option selects the full variant on fewer cores, as `-Dchaos` did. |
| `a5a2219`, `4efb1d1`: CPU priorities in `chaos` | A defect caused by the checkpoint thread's higher priority in a privileged worker, such as starvation of the data lane: `-XX:ThreadPriorityPolicy=0` overrides the shipped value of 1. | Limits, seeds and schedule are unchanged. A higher priority for the shaper and checker removes only testbed delay. `4efb1d1` removes the workers' priority over the brokers that `a5a2219` gave them. |

### Changes that keep their limits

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

### Product findings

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

## From `a6ff76c` to `b7c006a`, and `be66497`

A model that wrote none of these commits read every changed line of the existing tests and of the testbed. Verdicts are derived from
the code, except where they name a run.

### Coverage that was lost and is restored

| Change | State |
|---|---|
| `d47ded6`: the position simulation expired no translation where the group last ran. That dropped 5 of 332 expiries, and seed 327 failed without it. | Undone by `c47f38c`, which fixes the worker instead |
| `b1aad93`: `coordinatorFailoverWithoutWorkersReplacesNoOffsetOfAMember` gained a commit. Its former history was right, and failed when run. | That history is an expected failure since `c47f38c`. The bug is open. |
| `2c8f558`: two pauses in `ExpirationTest` fell from 2 h to 59 minutes. Both former tests were right, and failed when run. | `0183fcd` fixes one and restores its pause. The other is an expected failure. |
| Expected failures accepted any wrong offset, or a loss in place of a duplicate. One about transactions wrote none. | Made specific in `7253b5c` and `669afce` |

### Changes that are not as strict

| Change | What can now pass | State |
|---|---|---|
| `c47f38c`: `compactedCommitsOfAFormerSiteAreNoRewind` is an expected failure | Repeats after a compaction at a site without workers | Accepted: it undoes an unreleased fix that lost rewinds |
| `582c6b8`, `1918bc4`: other pinned seeds | No seed below 1,000 shows the wait for a state partition any more, although it is not fixed. | `OpenCommitBugTest` shows it |
| `4099fb5`: the age oracle reads the figure of `ProgressTracker` | An age that is too low only while the progress topic fails, because its model never does. Seed 245 stopped failing. | Accepted: workers report that figure. The oracle lost its 100 ms of slack and its exemption before a first import. |
| `3032ecc`: `RecordSelectionTest` | Nothing in a compacted copy; `RecordQueueTest` now covers when batches merge. | Accepted |

### Changes that keep their limits

| Change | Verdict |
|---|---|
| `be66497`: `OutageFailoverIT` expects 90 instead of 60 | As strict. The value is exact, and docs/positions.md prescribes the furthest commit. |
| `a862990`, `ca5dc8c`: both simulations | Stricter: a state loss and a lost divergence excuse less. |
| `155e8a1`, `145938b`, `f161885`: `ChaosIT` and the checker | Stricter, with the same seed and bounds. Links are now cut during the move `rewind`, so a rewind that is over 10 s late fails the test. That did not occur in four runs on a loaded machine, three of them on four cores. |
| `582c6b8`: `OffsetSyncsIT` expects the epoch's start for a position beyond the origin's end | The old value passed records that were written after a restore. |
| `f423831`, `c8cdd6e`: `ReadinessTest`, `HttpEndpointsIT`, `CopyVerifierIT` | Stricter: the old tests accepted a stalled site and an incomplete copy. |
| `51147e6`: the simulated coordinator ignores a claim's random suffix | Same checks, and a seed now determines its history. |

### Runs

`5406b58` left a catalog entry that failed another test of `TopicReconciliationIT` in both runs; `bcc2dd6` removed it. No other integration test that the review ran failed.

Of seeds 1,000 to 3,999 of the position simulation, 32 fail at `a6ff76c` and 21 at `6a981ee`, each with its own oracles. The 21 are
18 waits for a state partition, two refused failovers (1928, 3358) and one partition without an offset (2375, also at `a6ff76c`).

## From `59b552d` to `1802468`

The former versions of eight changed classes were also run against the newer worker.

### Coverage that was lost and is restored

| Change | State |
|---|---|
| `590467b`: after a raised start, the position simulation lowered the bound of every site, and also that for exit code 0 of `failover`. | Only sites that hold a passed record get the lower bound, and `failover` does not. Without the state `diverged`, none of 500 seeds noticed a false success; now 20 do. Seeds 0 to 3,999 have no new violation. |
| `bd419db`: every reset of `MemberResetTest` used KafkaJS's assignor, for which the worker has an additional rule. | The former cases run with both assignors. With another assignor, a reset to a later offset still gives `would skip`: it equals a short run on the plain topic. |
| `0fe1a06` removed the only expected failure of a bug that is partly open. | `RefillGateTest` has one for the remainder. |

### Changes that are not as strict

| Change | What can now pass | State |
|---|---|---|
| `fbbdec3` exempts seed 111 from `REPORTED_AGE`. | Too low an age in that seed | A [regression](bugs/unseen-lost-tail.md) of `c3195b6`, as are seeds 1385 and 3181, but not 2643 and 3454. It is a known issue, and the exemption is exact. |
| `590467b`: what remains of the lower bound, which `114f352` extends to seeds | A site that holds passed records may be before or after them. | Accepted. With the fix disabled, the former oracle passes its 1,000 seeds, and four cases of `RaisedStartTest` fail. |
| `5668500`: `ReserveSumTest` no longer adds six starting workers that are not seeds. | That sum still exceeds the budget. | Accepted: `RemoteSiteDiscoveryTest` shows that they do not dial. No test combines starting and evicted workers. |
| `1781b3e`: `ConnectionRangeTest` assumes a limit of 100. | About 220 connections to a single broker with limits from 2,200 | Accepted: that is documented, and `RefusedConnectionIT` checks other clients at a real broker. |
| `224ac8f`: `TopicReconciliationIT` has a named principal. | Anonymous workers are locked out. | That is an open bug. Its expected failure in `WorkerGrantsTest` has no broker, so it asserts a grant instead of access. The other denials are as strict. |

### Changes that keep their limits

| Change | Verdict |
|---|---|
| `ceee95c` retries a partition after an exception. | That hid exceptions from the simulations until `042ef12`. Only the four test classes of the confinement allow them. |
| `644167b`, `f68ca83`: exemptions of the position simulation are removed. | Stricter |
| `fbbdec3`: no wait between a deletion and `failover` | Stricter. The 1,000 seeds have the same violations with the wait. |
| `d478ac7`: the seeded simulations use no relay between sites. | As strict. With relays, the 1,000 position seeds have the same violations. |
| Expected failures became assertions, or moved to `SeedingTest`, `LongMetadataTest`, `RestoredOriginTest` and `SinkFaultTest`. | As strict or stricter |

### Tests that had never failed

| Disabled | Result |
|---|---|
| The four rules of `WorkerGrants`: anonymous, host, required resources, covered pattern | `WorkerGrantsTest` fails for each. |
| A listed connector's name; its offset topic | `BrokerTargetClusterIT` fails for each. |
| Its group | It passed. `listedConnectorRunsWhileItsGroupHasAMember` is new, and fails. |
| The scan's filter for unmatched seeds | `TopicReconciliationIT` fails. |
| The query for unmatched topics at other sites | That test replaces the query. A new case of `FailoverEvidenceTest` fails. |

## From `a7e22d7` to `5555394`

A model that wrote none of these changes reviewed them. It found no limit or seed that was changed to hide a failure.

### Changes that are not as strict

| Change | What can now pass | State |
|---|---|---|
| `4a01c7b`: a non-transactional load with timestamps of a day ago or more may store retries, and has one request in flight. | A duplicate that its origin has too | Accepted: the checker blamed workers for the producer. Copies must match the origin's retries exactly, and other loads are unchanged. No run covers pipelined producers of such records. |
| `081120e`, `76bb53d`: the position oracle's lower bound stops at every raised start. | A site that holds passed records may be before or after them. | Accepted: the former bound required a skip. With it, only seeds 229 and 527 of 1,000 fail. `RaisedStartTest` asserts the exact positions. |
| `081120e`: `PROBLEMS_END` allows two new reports. | Those reports for any `assign()` group, after compaction, or after a translation under members | Accepted. The same commit removes exemptions and adds an oracle. |
| `76bb53d`: `deletionBetweenTwoLocalCommitsHoldsNoSite` has a member, and waits 6 s instead of 10 s. | A late commit of deleted records holds the other sites. | Its history equals that of a skip. The repeat is now a known issue with a test. |
| `1d3cd15` replaces five pinned seeds by scripted histories. | | Accepted. All five seeds passed at `081120e`, although not all their bugs are fixed, so only scripts show them. |

### Changes that keep their limits

| Change | Verdict |
|---|---|
| `edfbca8` waits 330 s instead of 15 s in a new expected failure. | Keeps the bug visible: a younger topic gets an outage's seed. |
| `b49d234`: 260,000 partitions instead of 30,000 | The limit per group is gone, and 30,000 have a passing test. |
| `95ad89c`: `stopSite` also changes the state topic's leaders. | As in a real restart. The former history passes in `CommitClassificationTest`. |
| `d17715e`, `1d3cd15`, `016ba66`, `5a13bce` and `c8e7ebc` expect other results. | Each follows from its fix, and is still exact. |
| `c5dbdf3` gives `StalledCopyAgeTest` a further election. | A single clean election now has a stricter test. |
| Seed 111 and power losses are no longer exempt; expected failures became assertions. | Stricter |

### Fixes that were undone

For each of these 45 commits, all or some of its product files were reverted, and a regression test failed. A commit with several fixes was undone only once.

212660a, e385f7f, b49d234, 03ccd6a, 136bd78, 4009031, cb4a3f2, d71e3af, 95ad89c, 1d3cd15, 8c4afbf, 1abe616, 016ba66, 6763ac2, df02f72,
ada3140, 22a99ad, d17715e, 6db27b4, 178bed9, d74cb8a, 08f0659, 1029c83, bf00ccf, df75436, 7162dae, 15f1d07, bb0596c, f08b3d9, 315cc60,
53ac879, 76bb53d, b6c6a3a, 16295b8, b595518, 5e73d31, 452e8ba, d4f2917, c8e7ebc, f3bf761, 7dfc472, e089f4d, c5dbdf3, 99016d6, de5c64a

`99016d6` has no scripted test; simulation seed 202 fails without it. `da93018` has no test. `09cad3b`, `cd625ee`, `2283939`, `75d3b0c` and `4a01c7b` were not checked in this way.

### Product and documents

| Finding | State |
|---|---|
| `b8f5164` made `flush.messages` optional for the gap topic, and thereby for the catalog. | Reverted |
| Three bugs were listed as unavoidable, although a fix is only costly or was not built: the limit on an outage's seeds, codecs and negative timestamps in a backlog, and seeds for an `assign()` group's uncommitted origins. | Open bugs again |
| `e90fcd4` replaced the ages of transactional and compacted runs by lower ones of plain runs. | Both are stated. |

## From `5555394` to `cd6636c`

A model that wrote none of these changes reviewed them. It ran unit tests and simulations, and only read the integration tests.

### Changes that are not as strict

| Change | What can now pass | State |
|---|---|---|
| `d5ba8d2`: `detectsTranslationsPastTheirCheckpoints` takes the union of ten seeds instead of seed 0. | An oracle that detects the injected error in one seed of ten | `fc23b96` requires `WITHIN_LOG` in all ten, and `NO_SKIP` in six. The latter detected it in all but seed 0. |
| `d5ba8d2`: `refreshesTranslationsWithinTheRetention` counts one partition's commits. | Any commit in the two partitions that now get an outage's seeds | `fc23b96` asserts those too. |
| `2e05b09`: a translation that was never stable does not count as replaced. | A repeated first translation under members | Accepted: no member can have fetched it. |
| `51c73bc`: `positionFollowsABacklogThatSpansACleanElection` gets a verdict. | The position waits without one. | Accepted: the same events with a lost tail were a skip. The wait is a known issue with a test. |

### Changes that keep their limits

| Change | Verdict |
|---|---|
| `d5ba8d2`: 4,501 topics instead of 4,001 in an expected failure | The limit rose by 500. |
| `2e05b09`: `stopSite` also changes the leaders of the clamped positions. | As in a real restart |
| `7cd85cb` and `45270bc` give expected failures narrower histories; `51c73bc` and `2fdf1e8` delete three. | The former histories have passing tests. |
| `2fdf1e8`: the simulated `failover` repeats its first query. | The real client does too; `StartGateTest` fails without that. |
| `b1e467a`: a new sink simulation allows duplicates, and has no truncations. | Existing ones keep their checks. Both omissions are known issues with tests. |
| `191bd6f` and `d3510a0` remove exemptions; `MigrationIT` requires exact offsets; expected failures became assertions. | Stricter |

### Fixes that were undone

For each of these commits, all or some of its product files were reverted, and a regression test failed:

4fb847f, b64c993, bae6145, e1eeb9b, 6ed4f32, d5ba8d2, eabb8c9, 2e05b09, c3de854, e9874b9, 2ee7352, a0c58a1, 191bd6f, 92d93af, 3ff0a2f,
875179b, d01c5e9, b988692, 852cbca, 740f030, 9922014, 7cd85cb, 3421d76, 2f6efce, 15bd87f, 45270bc, ea08392, 2fdf1e8, dc12c1a, fe3c3ba

`SaturatedWorkerTest` passes without `c4e1589`, `5521a43` or `b3dce76`. The tests of `3421d76` passed if `TranslationSelector` never shortened a gap; that of `1b695ef` fails.
Reverts of `51c73bc`, `1b503a6`, `9071f6f`, `b1e467a`, `0cc7600` and `4016496` did not compile or link with later code, and show nothing. The other fixes were not checked in this way.

### Product and documents

| Finding | State |
|---|---|
| `45270bc` judged a commit's leader epoch again, and so skipped records after a prompt unclean election, in 2 of 12 simulated timings. | Undone in `13378fa`; all 12 pass. |
| Three rows were removed although a part of each bug remained: a lost tail without verdicts, an outage of both sync topics, and the limits of the search in evicted segments. | Listed again, with expected failures |
| Three bugs were listed as unavoidable. The limit on an outage's seeds is a cost, `__transaction_state` names a transaction's partitions, and a copy's records show whether a restored origin has reused an epoch. | Open bugs again |
| Seven other rows became unavoidable: a cleanup after an idle move, whose fix `fc23b96` undid, emptied remote topics, long idle timeouts, commits lost with their topic, and three [ambiguous histories](bugs/ambiguous-histories.md). | Accepted: each has a twin. |
| "A deletion changes no other site's offset" has an exception since `92d93af`, for a part of a subscribed topic. | Accepted: by its journal entry, `a6ff76c` also replayed such a partition. |
| A rollback without `prepare-rollback` still copies records again, and has no row. | The documented procedure has that step, and says so. |

## From `035fc4e` to `d884e9b`

A model that wrote none of the fixes reviewed them. No limit, timing, workload or seed was changed to hide a failure, and no oracle or checker changed.

### Changes that are not as strict

| Change | What can now pass | State |
|---|---|---|
| `238b022` deletes the six cases of a gap for expired records, with that rule. | A skip if retention overtakes a member that commits at once | Accepted: the rule froze positions in plain use. The skip is an open bug, whose test has the same deletion without an expiry. |
| `b39b51d`: after a restore and an election, `RestoreInBacklogTest` expects the copies at their clamped index instead of the backup's end. | Six repeats | Accepted: the former value was that of an expected failure, which skipped. All three positions are exact, and no `failover` may succeed. |

### Changes that keep their limits

| Change | Verdict |
|---|---|
| `b39b51d`: one case of `UnclampedPositionTest` expects 100 instead of 120. | Stricter: 120 passed a lost tail. |
| `ba78d18`: `RestartWithoutOffsetTest` commits 200 instead of 70. | Stricter: four cases assert positions too. The commit is above the former topic's offset in all, as it was before. |
| `cbf511b`: the target in `followsTrafficThatStartsLateInAnOutage` is connected at first. | Its infinite margin was the bug for a target that was never seen. That case has a new test. |
| `f9f31fd`, `b3790d0`: the simulated commands merge responses with the production method, and ask only configured sites. | As the real commands do |
| `695c659`, `52f688c`, `8ac2a48`, `7c7f067`, `f081fa6`: fixtures | They add faults and fields on request. `StubCluster` also lists one topic. |
| Expected failures became assertions, or moved to `OriginHistoryMoveTest` and `EmptyCopyPositionTest`. | As strict or stricter |

### Fixes that were undone

For each of these 41 commits, its product files were reverted or one of its conditions was disabled, and a regression test failed:

035fc4e, 238b022, 11c526a, 52f688c, f9f31fd, 4f9db2a, b96083d, 0b183da, cbf511b, 6014e7a, b974797, 863a435, 11a94a4, 701e531, 2972a4c, ff99aca, 7c7f067, 43803b9, 1012f4a,
ba78d18, 250acd7, 44f9c1a, 57ccb81, b7059d2, 8ac2a48, b39b51d, f8dd593, 9208f46, 551ff0c, 9ab6c17, 1ac0d33, 1845a03, 54a537e, ddc1d7d, d475fcd, b3790d0, 69a4613,
f334350, c06e8c1, f148efa, fe26b2c

| Fix whose test passed without it | State |
|---|---|
| `4add249`: only the last position was asserted, and that history no longer reached an evicted range. | `6a4e2c6` asserts each position, also for a slower consumer, and fails without the fix. |
| `6302826`: the age was 9 s without the fix and 6 s with it; the test allowed 9 s. | `6a4e2c6` allows 7 s. With a replication delay of 500 instead of 400 ms, the age is 10 s even with the fix. |
| `f313a02`: `WriteOrderTest` covers the order, but not its use. | Open |

`410dae9` changes two constants, and has no test.

### Product and documents

| Finding | State |
|---|---|
| A partial transaction became unavoidable. | Accepted: its twin must be copied, and appends to two brokers are never atomic for `read_uncommitted`. The expected failure remains. |
| A first checkpoint that is not relayed for 6 s was listed as unavoidable. That wait only saves traffic. | An open bug |
| `81e7ca6` attributed the misses of P5 to saturated machines, which the promise excludes. Its runs do not show that only those miss it. | The full load is named again. |
| A member that stopped an hour before the others is not judged, so `failover` can exit with 0 before a skip. | Accepted as unavoidable: a rolling deployment is its twin, and before `9ab6c17` no earlier member was judged. Its test asserts `ready` for that twin. |
| The guarantee for unclean elections at a target now excepts a deletion that hides them. | Accepted: that was an open bug already, and still is. |
| A skip in a reused leader epoch had a row, but no test. Repeats since `4f9db2a` had neither. | [Both are listed and tested](bugs/raised-start-in-replacement.md). |
| Every other open row names a test with an expected failure. A row with several triggers often has one for only some of them. | The skips at a cut-off third site, in a reused epoch after a takeover, and at an origin that read its own lost tail have arguments, but no attempt. |

## Structure

The worker's imports follow the package table in docs/architecture.md, although `ArchitectureTest` checks only for cycles
and non-public Kafka classes. It does not cover the testbed, whose `load` package uses such classes in three files.
The largest packages are `offsetsync` with 38 files, and `checkpoint` and `topic` with 32 each.

## The cheaper load and checker

Reviewed by someone who did not write `3621a45f`, `e994ff24`, `6f5d816d` or `f843b06a`. No check became weaker. A later start of precise lag sampling and a late observation can only overstate
the recovery time and the age. The study of these changes proposed to fail a run whose lateness exceeds 2 s; that is not built, and would only reject runs whose age is overstated.

Defects were seeded into real workers, only for the topics that no stock client reads, and `bench steady --scale 0.03` ran once for each row:

| Seeded defect | Reported |
|---|---|
| In each copy, one record has a changed timestamp, and one is replaced by its predecessor | 1,080 corrupted, 1,080 duplicated and 2,160 missing, at both isolation levels together |
| A tenth of the groups is translated one too high, and a tenth stays at offset 0 | 6,490 skips, 8,453 positions past the end, and 83,715 too old |
| None | Nothing |

Reordered and aborted records, and an open transaction, are seeded only in `FetchCursorTest`.

## Other changes from `023d4171` to `ac163ec0`

Only these were read by someone who did not write them:

| Change | Verdict |
|---|---|
| P8 in the checker, `lost-site` and `cut-path` | Only additions |
| `EventId` ignores the header `sitemirror.gaps` of a copied record | Follows the new format |
| `TranslationSimulation` | A rename |
| `PositionSimulation` applies one condition only to sites with the old core | The old core is checked as before |
| `BacklogThrottleTest` no longer expects the slow ramp | Follows the intended change, and adds a lasting overload |
| `FlowControlTest` accepts 1,900 records instead of 2,100 | **Weaker.** By its author's runs, it still fails without the tested rule, at 1,700. |
| The survivor simulation exempts histories from its convergence check | **It narrows P8.** Each exemption is now counted, and listed as a known issue. |
| `OutageFailoverIT`, `LostTailIT` and `TopicFaultsIT` also cut the peer, or pause the topic | As strict: a peer would otherwise fill the gap that they need. Each also asserts that fill. |
| `CopyVerifierIT` accepts a recreated origin's copy | Only once it has every new record; it requires a failure before |
| `HiddenTruncationTest`, `GapDurabilityTest`, `MissedTombstoneTest`, `CongestedPathTest`, `HttpEndpointsIT` | Stricter |
| `UnreportedLostTailTest` loses one case | It asserted the guess that caused the skip of its neighbour, which is now an assertion |
| `TopicReconciliationIT` loses the tests of size factors and of the guard for unread records | Their code is deleted. Only the names of the removed and added tests were compared. |

The tests of adoptions were changed by the reviewer, and have no review.

## The switch to the state machine, from `023d4171` to `d09af061`

A model that wrote none of the core read each removed or changed assertion of the position tests, and the changes of their oracles.

| Change | Verdict |
|---|---|
| A site that has deleted a group has no offset until a commit or a move; other sites follow at the restart | The cost of local deletions |
| A rewind waits for its state partition; a lost lineage repeats; every rewind is reported; a reset as a member causes a refusal | Each is the stated cost of an omitted rule |
| Two tests of independent jobs with one group ID are deleted | **They now skip.** That is the stated cost of omitting inferred conflicts. |
| `CheckpointUpdateTest` expects 110 instead of 300 after a cleanup | **More repeats than the stated cost.** The same records are those of a deleted trial, which would skip. |
| `DeletionSimulationTest` | Its upper bound is stricter. Its lower bound permits repeats in a conflict and at a site without offsets. |
| `PositionSimulation` has only clean elections | **Changed after seed 574 had failed** with the rules for one replica. That setting is selectable, and the repeat is an expected failure. |
| Two takeover tests restore the state partition's leader, and then expect the position | **Weaker**, unless the state partition is on the brokers of its offsets partition |
| The simulated `failover` accepts `subscription_unknown` | Its groups are undeclared. `DeclaredSubscriptionTest` runs without that. |
| Over 15 expected failures became assertions | Stricter |

**Not reviewed:** later changes of those tests, the new oracle of `SurvivorSimulation`, and the changes of the gateway's tests, one of which stops two test consumers differently after they had each lacked a record.

## From `d54a2c5e` to `933f0a7b`, and the survivor oracle and gateway tests since `1088fcfc`

A model that wrote none of these changes reviewed the net differences of both ranges. It ran unit tests and simulations, and only read the integration tests.
The verdicts are derived from the code, unless they name a run.

### Changes that are not as strict

| Change | What can now pass | State |
|---|---|---|
| `e7a494ad`: two recorded frames replace the property `joinsEverySplitText` | Wrong decoding of 8 or more consecutive digits in a split frame of `023d4171`. Without `partSize += Long.BYTES` in `SplitFrame.joinText`, all 13 tests of `WireFormatTest` pass. | Open. The former inputs, encoded by that release, detect the defect in 44 of 100 seeds. The unchanged decoder passes all 100. |
| `19147abf`: a failback in `GatewayFaultsIT` must succeed instead of being refused | A planned switch that ignores conflicting positions, or waits for its whole timeout. That was the only test of this refusal in `SiteReadiness.assessStatus`. | Open. The new expectation itself is stricter. |
| `16c97e18`, `783914f7`: without history IDs, `SurvivorSimulation` excuses every missing lost record after any compaction, unanswered gap or returned tail | A missed fill from a peer for a compacted topic of a `023d4171` origin. The former exemptions named the compacted record, and ended with their episode. The count is printed, and has no limit. | Open. It is 0 for the default seeds, which the test could assert. So those seeds do not reproduce the known issue either. |
| The same oracle accepts a wait for a dark origin after any earlier trim | A needless wait in a later episode, if it is reported as `longer_copy_at_peer` | Accepted: the other exemptions are gone or narrower, and the origin may now fail again before both sites know its state. |
| `3c37ff44`: a copy may lack a record that any copy's cleaner has removed | A copy that omits such a record although it copies from the origin, which retains it | Accepted for a fill from a peer. The oracle does not know a record's source. |
| `c2ff6a46`: `GroupChecker` permits a conflict if a removed offset is restored under a member; `ConcurrentRewindTest` expects it also for a member that has fetched the offset | Any later false conflict of that group, and repeats before it | Accepted: the twin skipped records, against P4. The exemption applied in 2 of seeds 0 to 299, and both had a conflict. |
| `191fbe13`: in `HistorySimulation`, a restart after a deletion runs until it has committed | A defect that needs a restart without a commit. **The change followed the failure of seed 100594,** which still violates `REWIND_KEPT` without it. | Accepted: those logs equal a cleanup's, so the oracle was wrong. The wait has no timeout. |
| `191fbe13`: `RaisedStartTest` expects a gap for a member's commit after a deletion | 20 or more repeats | Accepted: the twin skipped records. |
| `13d18ec5`: `ClientSessionTest` compares a leader's ID modulo 100,000 | A wrong address hash in the ID | Accepted: the node's index is still exact. |
| `7f08ee44`, `19147abf`: kcat is stopped with SIGKILL | A defect in kcat's last commit | Accepted: its `consume_cb` returns without printing once `conf.run` is 0, so the presumed cause exists. The Python consumer still closes in order, but only in `run-matrix`. |

### Changes that keep their limits

| Change | Verdict |
|---|---|
| `df8f5957`: the simulated coordinator delays a claim's write | With the former model, 32 of the 33 tests in the five position classes with a replication delay pass. The other is new in that commit. |
| `8e72c1bd`: the batches of two tests in `PeerCopyTest` | As strict. With the former setup, the copy lacks only records 15 and 20, which 21 and 22 supersede. |
| `191fbe13`: `ProgressTest` loses its exhaustive tests of the deleted union | Examples and simulations cover the union in `CheckpointSelector`. One offset too far fails 29 examples, and no union fails 7. |
| `191fbe13`: the expected failure of an overtaken member commits 1 s earlier | The bug is narrower, and still listed. |
| `PeerCopyTest` waits for a peer without brokers; `MissedTombstoneTest` blocks instead of passing a gap | Stricter. The former result of the first remains for a peer without workers. |
| `RunbookIT` replaces the runbook test of `DocumentedExamplesIT` | It has the former assertions. Its commands run in the test's process. |
| `CompressionPolicyTest`, `PagedQueryTest`, `ConnectionPoolTest`, `AdoptionAfterRecreationTest`, `RouteAccessTest`, `RouteConfigTest` | Each follows an intended change, and is as exact as before. |
| `OffsetCommitHandlerTest`; the stranded tail in `GatewayFaultsIT`; the reports in `SurvivorSimulation` | Stricter |
| Tests that left `ClientSessionTest`, and the gateway's `RouteTest` | Each has a successor. Without the order by slot, the worker's `RouteTest` fails. |
| `c2715642`: the Python consumer finishes its loop after SIGTERM | As strict: the test's client had committed an unprinted record. |
| `chaos` and `bench switch` use the automatic switch | No check is removed. `switch_s` includes the detection, so it is not comparable with `switch_command_s`. |
| `9174acf1`, `96680133`: the gateway's groups start in turn, and `bench switch` writes less with many members | A lighter load, and no changed check. It does not show that hundreds of members can start at once. |

### The proofs in data-safety-check.md

These are arguments, and none was run.

| Proof | Verdict |
|---|---|
| [A key of a lost tail](bugs/missed-tombstones.md): "All logs are equal" | **It holds only if no other site has both the tail and the later records.** A peer that was not cut off has received the tombstone in one history, and keeps the value in the other. Its copy decides the key; the repair reads only the origin. |
| [Earlier records without Alter](copy-access.md#acls): a deletion "would destroy records that the origin holds" | **A trade-off.** Those records can be copied again, and the workers have Delete. The deletion costs redundancy, and the access of the permitted readers. It destroys only records that the origin no longer holds. |
| [No design without the Delete ACL](copy-retention.md#why-no-design-holds-without-that-acl) | **It holds only because it excludes a refusal and an unlimited copy,** which both count as closed in that table. The time limit also fails without a raised retention: a size-limited or repartition topic only has to stop deleting while the site has no worker. |
| A deleted origin without a time limit; an application's write to a copy; a partly written file | No counterexample. The last assumes that the files of `023d4171` stay valid, as it says. |

**Not reviewed:** new tests, most changes to a test that was added within its range, and the position tests from `d09af061` to `d54a2c5e`.

## From `5029e5a0` to `95c506d2`, and the position tests from `d09af061` to `d54a2c5e`

A model that wrote none of these changes reviewed the net differences. It ran unit tests and simulations, and only read the integration tests and the testbed.
The verdicts are derived from the code, unless they name a run.

### Changes that are not as strict

| Change | What can now pass | State |
|---|---|---|
| `acc6eddb`: `GroupChecker` permits a rewind by a run that advances twice behind a later, stopped one | More repeats than P5 allows, after an aborted move and after any overlap during a cut. Without the exemption, at least 20 of the 1,000 default seeds fail. | **Narrowed with the code.** It replaces a skip after a trial, and the known issues list the aborted move. It remains a miss of P5. |
| `45b15ecf`: `SurvivorSimulation` takes any partition's `longer_copy_at_peer` for the report of passed records, and waits 90 s for it | A missing or late incident, also with history IDs | That problem now counts only without IDs, and the default seeds pass. The check without IDs is new, and stricter. |
| `fbfa345a`: markers are at most 5.5 s late, after seed 4693 had failed with 10 s | Any defect that needs a later marker | Restored in `5e1be783`. The seed was no bug of the product: a marker outlived its coordinator's power loss, and copying stopped with a report. With an outage that outlasts the markers, seeds 0 to 999 and 4,000 to 5,999 pass. |
| `ad23a2d0`: the simulated limit of commit connections is off in most tests | An age above a test's bound. Its author measured 8 s instead of 7 s in `SlowReplicationTest` with the limit. | The former model had no limit either. |
| `f55ad03e`: KIP-848 members join one at a time | A failure when many start at once | A lighter load, and no changed check |

### Changes that keep their limits

| Change | Verdict |
|---|---|
| Position tests from `d09af061` to `d54a2c5e` | The expected values are equal: two constants were inlined. `CatalogPublicationTest` has intervals of 3 and 11 s instead of 15 s. |
| `RaisedStartTest`, `TakeoverRaceTest`, `MissingCopyStatusTest`, `ReadinessTest` | Stricter |
| `CopyTrimmerIT`, `SiteReadinessTest`, `RouteTest`, `OffsetCommitHandlerTest`, the three tests of connection limits | Each follows an intended change, and is as exact as before. |
| `347f8ddf`: a move's cut of a whole site explains an automatic switch | It is a real site fault, and is recorded with its times. |
| `42c9cb35`: `PeerCopyTest` holds an append back by an error, and for a shorter time | The former setup still passes. |
| `0673fa6b`: `ResetToCopyEndIT` | It has the former assertions, and runs alone. |

### The late markers of `fbfa345a` and `4fbfa2f4`

**The rule "sequence 0" [lost or repeated a record](slow-markers.md#why-that-is-safe).** `LateFenceMarkerTest` passes before `fbfa345a`, failed 12 of 20 cases after it, and passes with `5e1be783`.
The reviewer wrote that fix, so it has no independent review. Reading found no counterexample to the other rules, or to `4fbfa2f4`.

### The gateway's tests without their fixes

Each part of a fix was disabled in the source, several in one run.

| Commit | Result |
|---|---|
| `aa41b199` | Its unit tests fail without the stored reset, the wait for loaded resets, the detection and the reset of a restored origin, the selection of the route's groups, and the refusal of stranded output. They passed without the propagation delay, which `5e1be783` now asserts. **They still pass** if only lost sites, and no unreachable ones, are checked for stranded output. `GatewayFaultsIT` was not run. |
| `7b6f0ec2` | `RouteTest` and `ClientSessionTest` each fail without their part. |
| `2f917e8d` | `LimitsTest` fails with a wrong formula. **It passes with the former constant 50,000 in `Limits.DEFAULT`,** which is the bug itself. |
