# The decision core of positions as one state machine

**Status.** `position.core` is complete enough to run the scenario tests and the position simulation through `position.shell`
(`-Dsimulation.engine=machine`). Users cannot reach it. [The steps to the switch](#steps-to-the-switch) are at the end.

## Problem

At 023d4171, `position` has about 90 inference rules and 104 time constants, and `PositionState` has 52 mutable fields. Four
independent searches each found over 20 bugs, several of them caused by fixes. The rules infer intent from clocks, recovery is a
second implementation, the merge depends on its order, and queries write.

## Design

```
__consumer_offsets --+--> FastPath (advances) ---------------+
other sites ---------+      | a guard fails                  v
timer, commands ------------+--> GroupMachine.applyEvent --> Group (rows) --> GroupListener: store, export, plan, convert
                                       ^                       |
                                       | events                | pure functions of a group and a view
                                       +-----------------------+ ConversionPlanner, OffsetPlanner, SeedSelector, MoveAssessor
```

The core has no clock and no I/O. Times and lookup results arrive in events, and the planners read the log through `LogView` and
`CatalogView`. A planner that needs a state change returns an event, so a query runs the same function and applies nothing.

| Part | Rule |
|---|---|
| `Lineage` | A set of start IDs, a vector of rewinds, and the generation of the last `delete-group`. A move changes none. |
| `Checkpoint.merge` | Union, without each checkpoint that a later one of the same site includes. Import, relay and return are this one operation. |
| `Version.revision` | Orders one site's checkpoints of one lineage if the offset does not: a new gap, a recreated topic, changed metadata |
| `Selection` | Drops superseded lineages. Disjoint starts or a declaration make a conflict. |
| `CheckpointSelector` | The furthest of each lineage, then the lowest, compared as local offsets |
| `GroupFacts` | Topics, patterns, traits, last activity, deletions and their acknowledgements. Every site merges and exports them. |
| Durability | A new start, rewind or revision is stored before its export. The lineage of a translation that lowers the offset or has a new rewind is stored before it (`plannedLineage`), so a successor needs no clock to explain a replayed translation. |

The states of one position's offset:

```
                 Committed                      Removed
  ABSENT ----------------------> COMMITTED ----------------> EXPIRED, DELETED
    |  ^                          ^     |                      |   |   |
    |  |                Committed |     | Translated           |   |   | the group commits after its deletion
    |  |         Translated       |     v        Removed       |   |   v
    +--|-----------------------> TRANSLATED <----------------->+   |  RESET_POLICY
       |                                        Translated         |
       +-----------------------------------------------------------+
                    TopicChecked: the topic was deleted
```

Eight timers can change an offset: the activity timeout, `groups.max-overlap`, member expiry after a site's restart, the unreachable
site, topic discovery (315 s), offset retention, checkpoint retention (7 days) and the refill hold. The shell runs the third, fourth and last.

### Deletion

A tombstone is an expiry if the offset, or the group's emptiness, is as old as the brokers' retention. It is part of a topic's deletion
if the topic ID has changed. Otherwise it is a deletion, and counts if the group has used the offset at that site. No site then restores
or refreshes the group's offsets until a commit or `failover --to` acknowledges the deletion. The next commit at a site rewinds the
partitions that were removed there. `delete-group` raises the generation, which discards every checkpoint, also those of unreachable sites.

### What the core omits, and the cost

The tests name each omission with a constant of `LegacyBehavior.Deletion`.

| Omitted | Cost |
|---|---|
| The last active site, clock differences, final deletions | A stopped group that is cleaned up at a former site has no position there until a commit or a move. Other sites follow a deletion only at the restart. The commits of a deleted trial run still count, so a trial needs `rehearse`. |
| Guessing a lost lineage | After a loss of stored state, repeats back to the last rewind, until a running group overrides it after `groups.max-overlap` |
| Translating a rewind while the store is stalled | A rewind waits for the state partition's failover, and can exceed P5's 10 s |
| Conflicts from second starts and disregarded translations; inferred commit intervals | Independent short jobs with one group ID need `groups.exclude`. A slow `assign()` consumer needs a longer activity timeout. |
| Seeds as checkpoints | None known. `GroupFacts.inferredTopics` carries what only one site can know. |
| An owner that follows other sites outside a conflict | A failback to the owner needs `failover --to` |

## Wrong guesses, and what replaced them

| First design | Failure | Now |
|---|---|---|
| A restart after a deletion is a plain rewind | A restart at `latest` moved a run that had gone on at another site from 200 to 900 | Such a run declares a conflict (`DELETED_ELSEWHERE`) |
| Every own commit at another site is such a run | The idle partitions of a former site caused false conflicts | Only a site with members, or one that no other has continued |
| A restart adds a start ID, and has the time of its commit | A replay without state derived another version, and conflicted with itself | No new start; the time of the tombstone |
| Any new rewind explains a replayed backward translation | An older rewind raised the offset, which lost the newer one | The offset is held until a checkpoint matches, the import completes or `groups.max-overlap` ends |
| No seeds while a deletion is pending | A site that kept its translations could start without an offset in a new partition | Such a site still seeds |
| A commit inherits exactly the replayed lineage | The site's own older checkpoint had more starts, and replaced every new one | A commit joins the starts of its site's related checkpoints |
| A commit without a known offset is a start | Compaction of an unstored first translation caused 3 false conflicts in 600 seeds | It is a rewind that is related to every start |
| A returned checkpoint is exported again with the offset's lineage | That lineage had a concurrent rewind, and froze all sites | Only the two checkpoints' lineages are joined |
| A restored origin's lower commit replaces its returned checkpoint | The copies no longer knew that the lost tail had been read, and stayed before it | The further checkpoint stays unless the history differs |

## Measurements

20,000 groups of 10 partitions on one thread, without I/O, on shared cores, in single runs. The times only show the order of magnitude.
Heap is the core's own, including the group's share; the shell adds its objects. "Sites" counts the checkpoints per position.

| Advance | Heap with 1, 2, 3 sites | Fast path | Events |
|---|---|---|---|
| Local commit | 129, 173 B | 0 B, 0.05-0.06 µs | 9 KB, 4-5 µs |
| Import and exact translation | 127, 171, 215 B | 0 B, 0.08-0.12 µs | 9-12 KB, 4-8 µs |
| Import and clamped translation | 150, 194 B | 0 B, 0.12 µs | 10-11 KB, 5-7 µs |

- The target of 200 B is missed with three checkpoints, and for a group with one partition (335 B).
- Growing small tables by one row instead of a quarter saved 10 to 17 B per position.
- Replacing streams in `Selection` and `Position`, and returning unchanged facts, lowered the events' allocation from 15-30 KB. They
  still cost more than the 2.7 KB of 023d4171, so the fast path must stay the usual case. It omits positions with gaps, a stale
  epoch or an overlap, and those at an owner.
- The package has about 5,950 lines, of which 4,350 are code. The estimate was 3,000, without the rows, the fast path and the verdict.

**`PositionSimulation`, seeds 0 to 2,999: 13 fail on this core, and 5 on the old one.** None violates `NO_SKIP` or `NO_SKIP_AT_LATEST`.
The core is therefore not yet "no worse than today". The seeds depend on the rest of the worker, and shift with its changes.

| Seeds | Violation | Cause |
|---|---|---|
| 519, 2513 | Repeats, and `failover` exits with 0 | The state lost an override, whose returned checkpoint then superseded the running group. Inferred from the episodes. |
| 1281 | A lost rewind, and `failover` exits with 0 | A forward reset 5.7 s after the only commit of an `assign()` group, which had no leader epoch, counts as an advance. The old core passes this seed; why is not known. |
| 1121 | A rewind arrives 0.5 s after P5's limit | A broker with the state partition failed, and then a worker |
| 348, 1637, 2284 | `STATE_ISOLATION` | Probably the wait for the store; not traced |
| 2669 | Repeats | The translator converts every commit of a client with a stale leader epoch to an inexact offset 0 |
| 1881, 2182, 2806 | Repeats, or a reported age that is too low | Not traced |
| 928, 2638 | `failover` exits with 1 | Not traced |

**At 2db4d544, 54 of 874 position tests fail with this core**, against 188 of 811 in its first run. The 874 include the core's unit tests.
35 expect the old rules for deletion and expiry, 7 use a restored origin without history IDs, and 5 expect a bug that no longer shows.
The others include `InexactRunTest` (a commit beyond the log end stays), `RaisedStartTest` (one more repeated record), `SlowImportTest`
(9.8 s instead of 9), `StalledCopyAgeTest` and `AmbiguousRewindTest` (a missing report).

`CoreSimulationTest` runs moves, rewinds and deletions under takeovers, cuts, stalled stores and outdated messages, with and without the fast
path, and compares the states. `ProgressTest` compares the gap rules with every set of six records.

## Steps to the switch

1. **Close the false success after a lost override.** Mark an override in `Version`, and let a site whose own commit has passed a returned
   override continue it. Without the mark, it equals a rewind that a restore has lost.
2. **Trace the remaining seeds** above. Add episodes for a recreated topic, a lost tail, a restored site and a deleted group, and run 100,000 seeds.
3. **Convert an origin's commit again when its partition is invalidated**, in `ConversionPlanner.findCorrection`. A client that keeps its first
   leader epoch can otherwise leave the other sites at that epoch's end.
4. **Make the remaining scenario tests pass**, and have someone who did not write the core check each `LegacyBehavior` and
   `EngineChoice.select` against the table above. `DeletionSimulationTest` needs an oracle for local deletions.
5. **Connect the commands.** `MoveAssessor`, `Verdict`, `PipelineHistory` and `planRehearsal` have unit tests, but no caller.
   - The shell must store `PipelineHistory`, sample it on a timer, and give a transactional commit the time of its marker.
   - `delete-group`, `reset-offsets`, `failover --to` and `--consistent` apply `DeleteCommand`, `ResetCommand`, `MoveCommand` and `RewindCommand`.
   - `MoveAssessor` does not yet compare the ends of deleted topics' copies between sites, or a Streams topology, as `FailoverAssessment` does.
6. **Add the settings** behind `GroupSettings` and the views: the activity timeout and metadata by pattern, `groups.subscriptions`, and
   one-way flows (`TopicView.acceptsPositions`). The changelog must name the new defaults for metadata and owners.
7. **Bound the state of short-lived groups.** Each is smaller now, but stays for the offset retention plus 7 days, and a living group keeps
   its positions in deleted topics.
8. Run `upgrade-test` and the benchmarks, make the shell the default, and delete the old core. Move `VersionVector` and
   `TranslationState` into this package, and rewrite `docs/positions.md` from this page.
