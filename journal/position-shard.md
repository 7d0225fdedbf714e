# The shard around the group state machine

`position.shell` runs `position.core` inside a shard. Users cannot reach it yet: `CheckpointService` constructs `LegacyEngine.Factory`, and only tests pass `MachineEngine.Factory`.

## The seam

`position.engine.ShardEngine` separates a shard's decisions from its session, log tail, store, commit pipeline, exchange and queries. `LegacyEngine` and `MachineEngine` share all of those, and the stored and wire formats, which only gained fields.

| Class in `position.shell` | Responsibility |
|---|---|
| `RecordApplier` | Decodes offsets-topic records into events, with the commit's topic ID where Kafka stores one |
| `ConversionRunner`, `PlanRunner`, `SeedRunner`, `AdvanceRunner` | Queues that call the core's planners and its fast path |
| `TableCodec`, `BlockCodec`, `FactsCodec`, `LegacyConverter` | The stored and wire forms, and conversion from a0effeb, a6ff76c and 023d4171 |
| `TableExport`, `CheckpointImporter` | Export, relay and return. Every import is `CheckpointReceived`. |
| `GroupQueries` | `positions`, `failover` and `/ready`, from the result of `planOffset` |

## Decisions

- **Imports have no inbox.** The merge does not depend on order, so a checkpoint is applied when it arrives.
- **A third site's checkpoints are relayed** when the peer's own import from that site is more than 3 s old.
- **An outage is judged by what was received**, not by what was translated. A slow lookup then causes no relay.
- **`Delete` is a transactional commit of -1**, so that it has the same fencing and undo as a translation.
- **The legacy fields are derived and still written.** A worker of 023d4171 can take a shard back, and a legacy peer can import. The run counter maps to the checkpoint's revision.
- **Seed limits apply to a whole reason**, never to a part of its partitions.
- **`position_rewound` replaces both ambiguity reports.** Its end offset is stored, so it survives a takeover.
- **Queries are paged** at 4,000 groups per worker, for both engines.
- **Support for 0.1.0 workers is deleted.** `FORMAT_TAG`, the decoding of `UPGRADE_CLAIM_GENERATION` and all readers of stored data remain. So do `SinkTask.addObservedHistory` and the fallbacks for older peers in `FailoverAssessment`, `PositionsServer`, `StatusService`, `SiteAggregator`, ACL sync and `verify`.

## Tests

`-Dsimulation.engine=legacy|machine|mixed` selects the engine of simulated workers. `mixed` chooses per process, as in a rolling upgrade with rollbacks. Without the property, classes with `@BothEngines` run on both, and the others on the legacy engine.

Of 823 scenario tests on the state machine, 784 pass, 25 are skipped by `@LegacyBehavior`, and 14 fail. A skipped parameterized method counts once. 50 classes have `@BothEngines`.

| Failing on the state machine | Result |
|---|---|
| `UnclampedPositionTest.commitThatOvertakesTheDivergence…`, 2 cases | **A site stays at 120 instead of 100, a possible skip.** The scenario has no history IDs (step 5). |
| `BriefRunDeletionTest`; `DeletionSimulationTest`, 6 of 20 seeds | They expect final deletions. The seeds are not traced, so a skip is not excluded. |
| `GroupDeletionTest.lastPositionInARecreatedTopic…`, 3 cases | The origin gets a position in the recreated topic. The scripted translator ignores topic IDs; `OriginTranslator` would return offset 0. |
| `GroupDeletionTest.expiryOfOneIdlePartition…` | The expiry lowers the other sites to 0 |
| `InexactRunTest`, 1 case | East gets 900 instead of 110. Not traced. |
| `StateLossTest.restoredOriginRegainsItsLaterCommit` | The origin stays at 200 instead of 900 |
| `RaisedStartTest.thirdSiteKeepsTheRecords…` | 38 instead of 39. Not traced. |
| `StalledCopyAgeTest.commitOfALaterLeaderEpochIsReflected` | The reported age is too low for a position below the copy's end |
| `SlowImportTest`, 1 case | An age of 9.8 s against a limit of 9 s |
| `AmbiguousRewindTest.lastCommitThatIsNotConvertedYet…` | No `position_rewound` |

Of `PositionSimulation`'s seeds 1 to 2,000, the legacy engine fails 4 and the state machine 7, of which two violate `REWIND_KEPT`. Mixed sites failed 11 in a complete run before the last change of the core, and 9 in an incomplete run after it: six with false conflicts, and seed 1992 with `REWIND_KEPT`. None skipped a record. [position-core.md](position-core.md) has the causes.

An earlier private build with `MachineEngine.Factory` passed 36 of 37 failover integration tests on real brokers. Step 2 names the other.

A test differs between the engines only through `@LegacyBehavior`, `EngineChoice.select` or `EngineChoice.expectLegacyFailure`. The last marks a known bug that the state machine does not have. The first two name the omitted rule:

| `LegacyBehavior.Deletion` | Cost |
|---|---|
| `LAST_ACTIVE_SITE` | A deletion is local. A stopped group that is cleaned up at a former site has no position there until a commit or `failover`. Other sites follow a deletion only at the restart. **Deleting a trial run at a cut-off site no longer withdraws its progress:** if the real group has stopped at 200 and the trial reached 900, both other sites move to 900. |
| `GUESSED_LINEAGE` | Repeats for up to `groups.max-overlap` after a loss of acknowledged state |
| `UNSTORED_REWIND` | A rewind waits while the state partition has no leader |
| `INFERRED_CONFLICT` | Independent short jobs with one group ID need `groups.exclude` |
| `REPLICATED_SEEDS` | Each site computes its own seeds |
| `AMBIGUITY_REPORTS` | Harmless rewinds are reported too |
| `SUBSCRIPTION_TIMING` | `failover` refuses more often |

## Steps to the switch

1. Resolve the failing tests above. Run 2,000 seeds or more of each engine choice, and the fuzz tests, which use only the legacy engine.
2. Implement `GroupPolicy` from the configuration: the activity timeout, the groups whose metadata is copied, and declared subscriptions. Implement `TopicView.acceptsPositions`. The default policy drops unknown commit metadata, so list the groups of `GroupTypesIT.movesAnAssigningConsumerWithItsCommitMetadata` and of every benchmark that measures the checkpoint age through metadata.
3. Send `MoveCommand` for every `failover --to`, so that it acknowledges a deletion. Only conflict resolution sends it now. Replace the verdict in `TargetDescriber` with `MoveAssessor`. `PipelineHistory` and `planRehearsal` have no caller.
4. Handle `RETURN` at index -1, the return of group facts.
5. Decide how to protect a restored origin whose offset maps have no history IDs. The legacy engine's `OriginReturns` has no counterpart.
6. Place the state partitions so that a broker's failure does not delay rewinds.
7. Measure speed and heap. Commits at a topic's origin mostly miss the fast path. Run the scenario tests with the fast path off.
8. Construct `MachineEngine.Factory` in `CheckpointService`. Run the integration tests, the chaos test and the upgrade test.
9. Document `position_rewound`, local deletions and the new settings. Remove the known issues that `expectLegacyFailure` names.
10. Delete `LegacyEngine`, the classes that only it uses, the tests with `@LegacyBehavior`, and `EngineChoice`. Keep `LegacyConverter` and the derived fields while a rollback to 023d4171 is supported.
