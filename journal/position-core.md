# The decision core of positions as one state machine

Workers run `position.core` through `position.shell`. [What remains](#what-remains) is at the end.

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
| `Version.deletion` | Marks a commit that was deleted at its site. It raises no offset. |
| `Version.baseRewinds` | The rewinds that a replay of the site's log derives at least: its own last one, or those of the offset that an override continued. A site that gets a checkpoint back continues it if its offset has them. |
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
if the topic ID has changed. Otherwise it is a deletion, and counts if the site has ever committed the position or had members on it.

1. No site restores or refreshes the group's offsets until a commit or `failover --to` acknowledges the deletion.
2. The site's checkpoints are marked as deleted. Their rewinds still apply, but they raise no offset. A site that has their translation keeps it for now.
3. The site that acknowledges adopts the offsets that it has. Every site then falls back to the furthest checkpoint that is not deleted, or to the log start.
4. The next commit at the deleting site rewinds the partitions that were removed there.

`delete-group` raises the generation, which discards every checkpoint, also those of unreachable sites.

| Option for a deleted commit | Result |
|---|---|
| It stays an ordinary checkpoint | A trial run at a cut-off site moved a stopped group from 200 to 900 |
| It counts only if no other exists | A cleanup at a former site would bring back an older checkpoint, and so lose a rewind. Not built. |
| Every site that has its translation adopts it | A third site would pass the trial's progress on to a cut-off one. Not built. |
| It raises nothing, and lowers only after the acknowledgement | Chosen. It costs repeats if a group is cleaned up at its former site before that site's last commit has reached the new one. |

### What the core omits, and the cost

| Omitted | Cost |
|---|---|
| The last active site, clock differences, final deletions | A stopped group that is cleaned up at a former site has no position there until a commit or a move. Other sites follow a deletion only at the restart. |
| Guessing a lost lineage | After a loss of stored state, repeats back to the last rewind, until a running group overrides it after `groups.max-overlap` |
| Translating a rewind while the store is stalled | A rewind waits for the state partition's failover, and can exceed P5's 10 s |
| Conflicts from second starts and disregarded translations; inferred commit intervals | Independent short jobs with one group ID need `groups.exclude`. A slow `assign()` consumer needs a longer activity timeout. |
| Seeds as checkpoints | A commit inherited no former topic from a seed, until `GapFinder` derived that from the history IDs |
| An owner that follows other sites outside a conflict | A failback to the owner needs `failover --to` |

### Positions without a history ID

Workers of 023d4171 send none. A new worker also converts a commit without one if the ID of its leader epoch is late, which is usual
in the seconds after an origin's restart.

| Case | Rule |
|---|---|
| The ID arrives later | The checkpoint gets it, with a new revision |
| An origin regains its own checkpoint | It raises nothing |
| An origin knows that it has lost a history with that leader epoch | The position is the point of divergence |
| An origin's chain and the position's have different roots, as after a restore of a partition that was empty in the backup | The position is the log start. Deleting `__sitemirror.histories` has the same effect on idle groups. |
| A copy's offset is a translation inside a lost tail | It returns to the point of divergence, or to the group's own last commit there |
| A commit's last position in a former topic, which is a gap and has no ID | It counts only up to the point at which the entries of its leader epoch part |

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
| The first four commits without a leader epoch are resets in every group | Each would wait for the store at every site, in a mass start | An advance becomes a reset when another site shows that the group has epochs or members |
| Convert every origin commit again after an election | With one replica, a commit in a tail that was lost a second later passed the replacement | Only after a provably clean election |
| Outdated facts are returned to their sender | Flows filter the topics, so two sites' facts can differ for good and would be exchanged without end | Only a missing deletion or acknowledgement is sent again |
| A deletion counts only if it removes the site's own commit | A further commit of a cut-off site had replaced it, and the reset was lost | It counts if the site has a checkpoint |
| Every advance without a leader epoch is reclassified | MirrorMaker 2's synced commits became a rewind, and lowered the origin's group to 0 | Fallback versions stay |
| A lost tail's gap tells how far the group has read | A restore reuses its coordinates, so the same gap marked the replacement as read | `GapFinder.leaveLostTail` drops such gaps |

## Measurements

### Simulations

`PositionSimulation` compares record indexes, which needs equal logs at all sites. `HistorySimulation` therefore has the episodes after which
they differ: a recreated topic, a lost tail, a restored site, a deleted group, and a raised start. It checks every translation, and every
successful `failover`, against the set of processed records. Its first 300 seeds had 10 with a skip.

```
java -cp TEST_CLASSPATH [-Dsimulation.episodeCount=N] [-Dsimulation.electionPolicy=SINGLE_REPLICA] \
    io.sitemirror.worker.position.PositionSimulationTest FIRST_SEED COUNT [history]
```

The target of 100,000 seeds is missed: the shared cores ran about 20 seeds per second, and each fix restarted the search.

| Search | Code | Seeds | Failed | Violations |
|---|---|---|---|---|
| `PositionSimulation` | 11eea005 | 1,000 to 4,999 | 9 | 6 `STATE_ISOLATION`, 2 `BOUNDED_REPEATS`, 1 `REWIND_KEPT` |
| The same without the fast path | 11eea005 | 0 to 699 | 0 | Only the violations were compared, not the offsets. The build had a `FastPath.prepare` that finds no leading checkpoint. |
| The same with one replica | 11eea005 | 0 to 999 | 1 | `BOUNDED_REPEATS`, seed 574 |
| `PositionSimulation` | 9fa7a266 | 1,000 to 6,999 | 18 | 8 `STATE_ISOLATION`, 6 `BOUNDED_REPEATS`, 3 `REPORTED_AGE`, 1 `REWIND_KEPT` |
| `HistorySimulation` | 11eea005 | 0 to 699 | 0 | |
| The same with four episodes | b37a3980 | 5,000 to 6,199 | 15 | 11 `NO_SKIP`, 2 `REWIND_KEPT`, 1 `FAILOVER_SUCCESS`, 1 `BOUNDED_REPEATS` |

Later searches, after the [changes to gaps](position-gaps.md):

| Search | Code | Seeds | Failed | Violations |
|---|---|---|---|---|
| `HistorySimulation`, four episodes | 191fbe13 | 200,000 to 201,999 | 0 | |
| `PositionSimulation` | c2ff6a46 | 300,000 to 311,999 | 26 | No skip or false success. 14 `REPORTED_AGE`, 11 `STATE_ISOLATION`, 3 `BOUNDED_REPEATS`, 2 `NO_FALSE_CONFLICT` and 1 `REWIND_KEPT`; a seed can have several. |

| Seeds | Cause |
|---|---|
| 302994, the lost rewind | The state partition had no leader until all workers died, and the commits were then compacted. The last one counts as a start, and the reported conflict keeps the rewind from the other sites. |
| 307058 | A regained run without a start ID conflicted, after an early rewind was repeated. Both are fixed. |
| 300724, 300764 | A client keeps its first leader epoch |
| 303610 | A site without state cannot explain a translated rewind, and repeats |
| 306176 | A site without state withholds its exports. Exporting them at once loses the rewind of `rewindOfATranslationIsNoConflictAfterTheLossOfTheState`. |
| The other 20 | Not traced to a cause |

No `PositionSimulation` seed of the earlier searches skipped a record or had a false success. Each seed is counted by its first violation.

| Seeds | Cause |
|---|---|
| `STATE_ISOLATION` | Presumably the wait for a state partition without a leader; the simulation does not place those on the brokers of `__consumer_offsets`. The one traced seed, 348, had another cause and is fixed. |
| 1121 | A rewind arrives 0.5 s after P5's limit, because the state partition's broker and then a worker failed |
| 574 | A client keeps its first leader epoch, and the shard's new owner has no samples of the election |
| 5614 | The simulation's expiry removes a young translation, which probably counted as a deletion |
| 6671, 6962 | A site without stored state withholds its exports; only 6671 was traced |
| 1114, 2669, 3283, 5566, 6384, 6699 | Repeats, or an age that is too low. Not traced. |
| History seeds | All 14 with a skip, lost rewind or false success have a raised start beside a lost tail, a restore or a deletion. In the traced ones, a loss inside a lost tail ends at an offset of the replacement, or is trimmed by a position there. The other repeats a former topic after a restore. |

`DeletionSimulationTest` passed 9,998 of 10,000 seeds. Seeds 8447 and 8745 restart in a cut, which is a reported conflict, and then delete
the group at one participant. The other participant's commits remain.

### Size

The package has about 6,400 lines, of which about 1,600 are the rows, the fast path, seeds, commands and pipelines. The target of 3,000 is
missed, and the fixes of this page added 350 lines. Disabling 17 rules at once failed 24 scenario tests. No scenario test failed for these,
so they are the candidates for a removal, each after a seed search of its own:

- the overlap timer on `UNEXPLAINED_REWIND`, and the commit that follows that flag;
- the equal progress in `ImportRules.regainCheckpoint`;
- `followsOwner`, `joinRelatedLineages`, and `translatable` in `TranslationRules.discardLog`.

The attribution of failed tests to rules is by their names. A history ID on each gap would [not remove](position-gaps.md#options) the rules on leader epochs.

### Speed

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

## What remains

| Case | Class | Why it is open |
|---|---|---|
| A consumer that lags by less than a minute commits between a deletion of its unread records and the next sample of the log start | Skip | See [its bug](bugs/raised-start-passes-records.md) |
| With one replica, a tail is lost between two samples, and a consumer commits in it | Skip | See below |
| A topic is deleted, and an unread rewind in it is compacted | Lost rewind | The only safe reaction rewinds every group of the topic to its start. A compaction lag prevents it. |
| Kafka's tools delete a group at a site where it has never run | Lost reset | Counting it would let a cleanup of empty groups remove the offsets of a standby site. `delete-group` exists. |
| A checkpoint without an ID reaches a restored origin that does not know the lost history | Skip, until the copy finds the divergence | Refusing all such checkpoints would stop the positions during a rolling upgrade |
| A first translation into a copy that is being recreated | Past the end of an empty log until the catalog shows it | `TxnOffsetCommit` names the topic ID only with transaction protocol 2 |
| 16 recreations; reused coordinates with a deletion; a rewind into a compaction gap; late or first `assign()` commits; two first starts | Repeats | Not attempted |

**One replica.** Take a log whose epoch 0 ends at 100 and that has 200 records, and a commit of offset 150 with epoch 0. In one history the broker
restarted cleanly, and a client that keeps its first epoch read up to 150. In the other, 50 records were written after the last sample, read, and lost
in a crash; the replacement's timestamps precede the commit. Logs, epochs, history IDs, samples and commits are equal, because no worker saw the lost
records. No rule is exact in the first and safe in the second. This does not prove that the skip is unavoidable: taking every such commit for a lost
tail closes it, and makes such clients repeat up to 5 minutes after every restart of a single broker. The exact result was kept, because a partition
with one replica loses saved records in that crash anyway. The 5-minute rule has the same remainder for a longer `max.poll.interval.ms`.
