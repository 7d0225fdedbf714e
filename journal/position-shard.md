# The shard around the group state machine

`position.shell` runs [`position.core`](position-core.md) inside a shard. Workers have used it since f9f216d1. The former core was deleted in 6f4d81c9, and the interface between the two after that.

| Class in `position.shell` | Responsibility |
|---|---|
| `ShardEngine` | The groups of one shard, for the shard's reader, store, transactions, exchange and queries |
| `RecordApplier` | Decodes offsets-topic records into events, with the commit's topic ID where Kafka stores one |
| `ConversionRunner`, `PlanRunner`, `SeedRunner`, `AdvanceRunner` | Queues that call the core's planners and its fast path |
| `TableCodec`, `BlockCodec`, `FactsCodec`, `LegacyConverter` | The stored and wire forms, and conversion from a0effeb, a6ff76c and 023d4171 |
| `TableExport`, `CheckpointImporter` | Export, relay and return. Every import is `CheckpointReceived`. |
| `UnusedGroups`, `HeapBudget` | The bounds on short-lived groups |

## Decisions

- **Imports have no inbox.** The merge does not depend on order, so a checkpoint is applied when it arrives.
- **An outage is judged by what was received**, not by what was translated. A slow lookup then causes no relay.
- **`Delete` is a transactional commit of -1**, so that it has the same fencing and undo as a translation.
- **The fields of 023d4171 are derived and still written.** Its workers can take a shard back and import. The run counter maps to the checkpoint's revision.
- **Seed limits apply to a whole reason**, never to a part of its partitions.
- **`position_rewound` replaces both ambiguity reports.** Its end offset is stored, so it survives a takeover.
- **The verdicts on copy ends stay**, although [history IDs](history-ids.md) were to replace them. Checkpoints that 023d4171 has stored or sends have no ID.

The rules that the core omits, and the tests that went with them:

| Omitted | Cost |
|---|---|
| The last active site, final deletions | A stopped group that is cleaned up at a former site has no position there until a commit or `failover` |
| Guessing a lost lineage | Repeats for up to `groups.max-overlap` after a loss of acknowledged state |
| Translating an unstored rewind | A rewind waits while the state partition has no leader |
| Conflicts from a second start or disregarded translations | Independent short jobs with one group ID need `groups.exclude`. Two tests of those conflicts were deleted: all sites now take the furthest commit. |
| Replicated seeds, ambiguity reports, subscription timing | Harmless rewinds are reported too, and `failover` refuses more often |

## Mixed sites

Seeds 1 to 2,000 of `PositionSimulation`. In a mixed run, each worker process has either core. No run skipped a record.

| Build | Former core | State machine | Mixed |
|---|---|---|---|
| 1088fcfc | 4 fail | 7 | 9, one with a lost rewind |
| dfe5671d with 6f4d81c9 reverted, and the core's fixes up to 8d8463e9 cherry-picked | | | 11 |
| The same with `LegacyConverter.continueRevision` | | | 9 |

That tree can be built again with `git revert -X theirs`. Later commits do not compile with the former core, so the shell of 8ccaab1e and later met 023d4171 only in `upgrade-test`.

| Seeds | Cause |
|---|---|
| 366 and most of 538, fixed | A 023d4171 worker took over a state with revision 0, and exported a lower run counter than before. Its own release accepts that; the state machine kept the older checkpoint for good, and `failover` exited with 0. |
| 179, 1897; probably 217, 271, 1188, 1251 | A commit whose first translation was compacted is a rewind without a start. The state machine relates it to every start, and 023d4171 apparently to none, which is a false conflict. Adding a start on the wire was rejected: relayed back, that version would replace the site's later advances. |
| 866 | The former core converts a commit with a stale leader epoch to an inexact position, and `failover` exits with 0 after repeats. The source ran that core. |
| 453, the rest of 538 | A reported age that is too low. Not traced. |

`upgrade-test` now rewinds, splits and deletes a group at each site directly before each worker stops. Its first run, at 8ccaab1e, failed once: a group that was deleted 1.4 s after its first commit, and about 30 ms before
the new worker was killed, got offset 0 in some partitions at all three sites. Only workers of 023d4171 ran after that. The cause is unknown. 300 such deletions on real brokers and 6,000 simulated ones did not
repeat it. The test now prints the group's positions when it fails. A later guess was a stored state in which only some first commits are converted. Scripted histories of that, with workers of only 023d4171 or only this
release, kept the offsets. A state that this release has written was not given to 023d4171 in them.

Two later runs held every exercised promise: seed 1 at 43e30e05 (oldest checkpoint 7.6 s), and seed 2 with the code of 5334c212 (4.7 s).

**No `chaos` run of this shell has passed.** Two runs on seven shared cores, at load averages of 100 and 137, did not sustain their load. P2 to P4, P6 and P7 held. P5 was violated with 26.8 and 43.7 s, and the second run also had local writes of 13 s.
Saturation is the likely cause, but only a run on idle cores can show that.

## Speed

`bench recovery --outage 60s --workers 3 --kill-worker --group-ramp-up 15s --warm-up 25s`, alternating with 1088fcfc. Times are in seconds.

| Host | Build | Maximum age | p99 | Link ramp | Recovery |
|---|---|---|---|---|---|
| Idle, seeds 3501 to 3503 | 1088fcfc | 11.1, 10.2, 12.2 | 7.3, 7.0, 7.4 | 4 to 7 | 36, 21, 41 |
| | fac5cb8f | 14.9, 20.6, 12.5 | 9.2, 10.0, 9.0 | 12 to 14 | 43, 43, 45 |
| Contended, seeds 3511 to 3513 | 1088fcfc | 39.3, 11.9, 13.9 | 13.7, 7.8, 9.4 | 32, 7.9, 7.3 | 65.9, 37.7, 42.2 |
| | 870eedf0 | 12.6, 12.0, 10.4 | 10.3, 9.0, 7.0 | 12.5, 10.4, 7.1 | 36.9, 52.0, 27.1 |

The second pair cannot tell the two cores apart, and both miss P5. The changes between the two pairs (8ccaab1e) were measured only together.

| Cause | Change |
|---|---|
| The benchmark's groups commit no leader epoch, so none of their commits took the fast path | It takes them from the fifth in a row |
| A commit at an origin waits for the log end, and so does its translation there | `FastPath.tryCommit` can leave a pending commit to `tryConvert`; an import starts only the lookup |
| After a link's return, most clamped positions change only their unclamped value | `FastPath.tryKeep` |
| A returning site's imports are old, so both peers relayed the third site's whole state | A relay starts only 3 s after the target has resumed polling. `FastPath.isKnown` drops repeated checkpoints. |
| Every 0.8 s, each shard planned up to 5,000 queued positions again to start their lookups: 17% of an overloaded thread | Once per change |

Three simulated sites with 3,000 groups of 10 positions, on shared cores, in one run: 4.5 to 5.7 µs per position read or committed, of which the profile assigns about 40% to the simulated brokers. That run has a scripted translator and no
sockets, so **the target of 5 µs is not confirmed on a real worker**. Encoding the state takes 10%, the export 8%, the import 9% and the tail 20%. A position's first commit and import cost about 58 µs on a cold JVM.

**The target of 200 bytes is missed: about 490 per position**, added up from a class histogram of that run. The row has 130, `TrackedPosition` 88, the connections' tables 100, the stored records that `FencedPartition` keeps about 65, and the group
the rest. Reaching it needs queues of row indexes instead of handles, and wire tables of primitives. The package has 23,300 lines against a target of 12,000: 6,300 in the core, 7,400 in the shell and 1,900 in the queries.

## Short-lived groups

A deleted group kept about 2 KB at every site for up to 14 days.

| Option | Verdict |
|---|---|
| Evict the longest idle group at a limit | Rejected. A site that has forgotten its own rewind would translate another site's superseded checkpoint over it. |
| Keep at most 500 groups without a local offset per shard | Built first. The restart of an evicted group was a new start, and conflicted with the checkpoints of the sites that still had offsets. |
| Each site reports that it has no offset, and evicts a minute after all have | Chosen. A site that has not evicted yet does so when the restart's facts arrive. |
| Keep idle groups serialized | Not built. Every pass over all groups would have to decode them. |

A group that is deleted only at its source, or abandoned, has offsets at the other sites for up to 14 days, and stays. `HeapBudget` therefore refuses new groups at 60% of the heap. Its two constants come from the histogram above
and from the 2 KB; they were not checked by filling a real worker's heap. Not refreshing a translation that is younger than the group's last activity would halve that time.

## Placement of the state

A start, a rewind and a takeover wait for the state partition. New topics therefore get the replicas of `__consumer_offsets`, with other leaders, because the detection of a site's restart compares their epochs. P5 then already allows for that failover.
Workers do not reassign existing topics, which needs Alter on the cluster and would compete with rebalancers; `check` prints the reassignment. The placement was not run on a cluster with more brokers than replicas.

## A reported age that was too low

An independent test saw 9.8 s for a position that had been due for 29.5 s while a broker was paused, and four smaller cases, all of one transactional group. From reading: Kafka acknowledges a transaction before its markers, and a marker
to a frozen broker waits for `request.timeout.ms`. The source cannot tell that from an open transaction without Describe on every transactional ID, so it reports the oldest open commit, and the target adds it to the reported age only.
After a takeover, that time starts again. `ProgressTracker` covers the first answer after a restart.

## What remains

1. Run `chaos` on idle cores, also with five brokers. Profile a real worker after a link's return. A JFR recording needs `jcmd JFR.dump`, because the testbed kills its workers.
2. Move the test harness to `position.testing`, and group the tests by behaviour.
3. The fallbacks for 0.1.0 in `SiteAggregator.findUnreportedAge` and `SinkTask.addObservedHistory`.
4. Once a rollback to 023d4171 is no longer supported, delete the derived fields, `encodeLegacySeeds`, `continueRevision` and the verdicts on copy ends. Keep the readers.
