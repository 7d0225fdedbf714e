# Review of the tests and promises that changed after 0.3.0

An independent model's review of every existing test, oracle, fixture and documented limit that was changed or deleted between 35f0e04a and a4fb25b9. The model wrote none of those changes.
It read each difference, and ran the former `RaisedStartTest`, `GroupChecker` and `DeletionSimulationTest` against the product at f8b5c990. Changes that only add cases or follow a signature are omitted.

## Weaker

| Test | Change | Finding | Now |
|---|---|---|---|
| `RaisedStartTest`, two tests of a purge after each commit | A wait of 1 s before the purge | The four former cases fail, and passed in 0.3.0. The other sites stay at record 10 of 60. | They are back, as [expected failures](bugs/read-records-become-gap.md). A purge after 250 ms must pass. |
| `GroupChecker` | A rewind to the log start was permitted in partitions that a run had not discovered. | None of the seeds 0 to 3,999 of `PositionSimulation` needs it. | Removed. `TrialRunTest` covers the intended rewind. |
| `DeletionSimulationTest` | A participant of a conflict was exempt at any offset that it had held at any restart. | The former oracle fails seeds 57, 99, 287 and 534, because it required a participant to follow the other site. The exemption relied on the product's own list of participants. | Only the last restart counts, the site must report `position_conflict`, and no participant may remain after an episode. |
| `PeerCopyTest.namesThePeerWhileItsCopyIsLonger` | The longer survivor could report an unanswered peer for 60 s. | The report is intended, and ends within 3 s. | It must end before the peer has caught up. |
| `ClientSessionTest`, producer IDs | The low 40 bits were ignored, so a constant ID passed. | They are random by design. | `ProduceHandlerTest` requires that two IDs differ. |
| `StaleLeaderEpochTest`, `StaleEpochRestartTest` | Their partitions had one replica, and now have provably clean elections. | With one replica, the position now stays at the election. That repeats, and ends [a skip](bugs/unseen-lost-tail.md). | The former case at the origin is an expected failure. |
| `PositionSimulationTest.KNOWN_VIOLATIONS` | Seeds 421 and 727 are expected to fail. | Neither kind of violation is new: 0.3.0 violates the oracle of 421 in seeds 2284 and 3439, and the four of 727 in seed 1566. Of seeds 1,000 to 3,999, six fail in 0.3.0 and eight at f8b5c990, all by repeats, delays or reports. | Kept. Each names its exact oracles. |

Any change in the number of broker requests changes the scenarios of the position simulation, so its default seeds are a sample with about two failures per 1,000. Separate random sequences for scenarios and latencies would make them regression tests.

## Wrong before, or as strict

| Test | Verdict |
|---|---|
| `RaisedStartTest`, a deletion that ends at a commit | Wrong before. Four cases required the other sites to pass records that a consumer which was reset to the log start has not read. |
| `DeclaredSubscriptionTest`, a dark site | Wrong before. The gate admitted a new group without `accept=no_position`. |
| `TopicReconciliationIT`, the ACLs of an ended export | Wrong before. It required the deletion of a denial that protects former records. |
| `FallbackLimitsTest`, and the fallback cases of `CopyTrimmerIT`, `CopyConfigsTest` and `TopicReconciliationIT` | Their code is deleted. The replacements require that no record expires, and that a limit of 0.3.0 is removed. |
| `TrimHistoryTest` | Its cap now needs a full disk. `CopyTrimmerIT` requires that there is none otherwise. |
| `SettingsCheckTest`, `ClusterCheckIT`, `SecuredDeploymentIT`, the testbed's file | Stricter. The former cases accept the risks and keep their results, and new ones require a failure by default. |
| `MixedSubscriptionTest` | Equal. Its `READY` was an unused parameter. |
| `SurvivorSimulation`, `OriginHistoryModel`, `ThreeSiteFixture` | Stricter. No existing episode or oracle is relaxed. A killed worker's problem is cleared, as in a real process, and can then excuse no missing record. |
| `ManualScheduler`, `SimulatedLogReader` | Stricter. Clocks can be negative, without a draw from the seed's sequence, and lookups by timestamp find markers. |
| `ClientSessionTest`, metadata; `FetchCursorTest`; the gateway's `SimulatedSite` | Stricter: all seven slots, random response limits, and denied offset fetches. |
| `ProduceHandlerTest`, the cases of sequence gaps | Their fix is [undone](bugs/gateway-sequence-gap-ends-producer.md). Both symptoms remain as expected failures. |
| `PartitionIsolationTest`, `ReplicatedElectionTest` | Stricter. The latter has the former expected failure of `OpenTranslationBugTest`, which passes. |
| `MissingCopyStatusTest` | Equal. Its owner now has a checkpoint status, because none means an unknown age. |

The new episodes of `SurvivorSimulation` ran 20 seeds, and were known to fail 8 of 1,500. Three of those, among them a skip and an unreported miss, are now [expected failures](bugs/passed-gap-is-not-appended.md).

## Promises that say less

| Subject | Change | Verdict |
|---|---|---|
| Patterns | One that repeats a group must be valid in RE2. | It refuses files that worked, and needs its upgrade step. |
| A purge after a commit | It holds the other sites, if it follows within about 0.2 s. | A regression that only repeats, in exchange for a skip |
| A full disk without the Delete ACL | Copying stops at 10% free. The brokers expired records at 25%. | A refusal instead of a loss |
| Replacing a lost site | Adopted records are excepted. | It was never true. The bug is open, with a test. |
| `failover --consistent` | It also repeats since any open transaction. | The former bound skipped. |
| The origin of a one-way flow | It is protected only once the group has run there. | Narrower. Until then it has no position of its own to protect. |
| A client that keeps its first leader epoch | Its position also stays for 5 minutes after a restart of a partition's only replica. | A regression that only repeats, in exchange for a skip |
| Memory per position | 450 bytes instead of 350 | Narrower. The review did not measure it. |
| `config_mismatch` | `replication` and `groups` are not compared with workers of 0.3.0. | Narrower during the upgrade |

Four new or rewritten known issues lacked the label **Bug**, which says that they follow from Kafka. None has a proof, and a refusal or reset would end each, so they have it now:
lookaround with many repetitions, a grant on a recreated topic, a copy that is withheld for an empty former topic, and a gateway's consumer among adopted records.

## Claims that no fix exists

| Claim | Verdict |
|---|---|
| [The end offset after an out-of-range error](bugs/gateway-end-offset-is-log-start.md) | **Refuted for the Java client,** against a mock broker. It holds for clients without KIP-320. |
| [A write in flight at a silent site](bugs/gateway-planned-switch-duplicates-writes.md) | It holds for the second write, but does not cover the second delivery. |
| [A restarted site without peers](bugs/gateway-restart-withholds-origins.md), [an undeclared job](bugs/output-without-transactions-is-stranded.md), [a topic policy's cap](bugs/copy-expires-without-delete-acl.md) | Not refuted, by reasoning only |
| [A slow lookup of the log start](bugs/commit-at-log-start-skips.md) | It was a choice of age over safety, and a leader's failure was enough for the skip. Fixed in 156a2101, and its test passes. |

## Known issues without a test

Twelve new or rewritten rows had no test that is expected to fail, and have one now: a lost tail in a compacted topic, a rehearsal after the loss of the state, a slow lookup of the log start, a caught-up group after a trial, an undeclared job,
an operator's retention that spreads, a restarted site without peers, a passed gap with a route, and the four that got the label. Four still have none:

| Row | Why |
|---|---|
| A topic policy starts to cap a copy | `CopyTrimmerIT` asserts its report. |
| A consumer without leader epochs runs through a truncation | It passes the records itself, without SiteMirror. |
| A gateway's `latest` consumer in a recreated, empty partition | The gateway's simulated origin cannot be recreated. |
| A forward reset with Kafka's tools in a recreated topic | `ResetCommandScopeTest` requires the opposite for a consumer with the same commits. |

## Later changes

An independent model's review of a4fb25b9 to babb9c97, b975a311 to 2936f17a, and 2936f17a to 3a6c60e2. It read the differences, and ran no test. These changes are looser, or changed a test's input:

| Test or limit | Change | Verdict | Now |
|---|---|---|---|
| `OutageFailoverIT`, `LostTailIT`, four cases of `PeerCopyTest`, and `PassedGapTest` | Their origin has a size limit, which rules out [the wait for a peer](silent-peer-wait.md). | A changed workload. They need a passed gap, and keep their assertions. No test on real processes had the default configs, with which the partition now stops. | `copyWaitsForTheOnlyHolderOfAFormerTopic` has them. The docs say that each takeover restarts the 15 minutes. |
| `SurvivorSimulationTest`, seeds 424 and 889 | They were expected failures, and pass. | The wait only changed their histories, so an open miss without a report had no test. | Seeds 804565 and 808966 are expected failures. |
| `LateCopyTest`, `SurvivorSimulation.waitForPassedRecords` | Deleted | Looser. Their [fix was undone](late-copies.md). | P8 is unchanged. The miss is a known bug with an expected failure. |
| `DeletedPositionTest` | A reset needed a check of the bounds on the same connection. | Looser. A member that reconnected in between got the log end, which skips. | Fixed in 9c623d5a, unless the gateway has not noticed the connection's end. That is a known bug. |
| `ReportChecker`, `GroupDecisionSimulationTest`, `GroupChanges` | They accept `conflict` to resolve one. | As strict for skips. No oracle judges whether a refusal was necessary, and none checked that option's exit code, which was 0 without a resolution and 1 with one. | The exit code is fixed in 32a945c3. |
| `GatewayFaultsIT`, a group without a checkpoint | While North is cut off, it awaits only the writes that Harbor has stored. | Wrong before, because North can strand acknowledged writes. | It still requires all of them after the failback. |
| `TrialRunTest`, a completed move | It became an expected failure. | A regression that repeats | Fixed in 2ed805ac for a move with `failover`. The rest is a known bug. |
| `CopyTrimmerIT`, a surplus partition with only markers | It became an expected failure. | Its fix exposed former records, and was undone. A reader now stays denied. | A known bug |
| Memory | 560 bytes per position instead of 450, 2 KB per group instead of 1.5, and one gateway connection per 40 KiB of heap | Narrower, and not measured by the review. The upgrade step still had the former figure. | The changelog is corrected. |
| A reset that is lost while its group runs elsewhere | It lost the label **Bug**. | The two histories have the same records, but the choice contradicts [the rule for ambiguous histories](../docs/guarantees.md#ambiguous-histories). | It has the label again. |

These are as strict as before:

- `FailoverEvidenceTest` pauses copying in three cases, and its conflict has a lower position. New cases cover a filling copy and a further position.
- `SimulatedFeed` reports one false divergence less. No oracle changed.
- `DisturbedSendersTest`, `ShaperTest` and `SocketGateTest` count Ethernet frames. That makes P6 stricter, and the least recovery time 1.2% longer. The product's reserve fraction was chosen with the first of them, whose factor and seeds are unchanged.
- `SlowBrokerCreditTest` keeps its former case. Seed 180 of the history simulation is no longer exempt.
