# Merging positions by progress

## Problem

In a0effeb every move started a version that superseded all known ones ([position-conflicts.md](position-conflicts.md)).
`ConsumerMoveTest` has these histories. Offsets are North / East / Harbor, measured by running it on both commits.

| History | a0effeb | 28fc2a6 |
|---|---|---|
| 16 s of overlap, then East alone reaches 400 | 180 / 400 / 180 | 400 everywhere |
| Both sides of a cut consume, then North alone reaches 600 | 600 / 180 / 180 | 600 everywhere |
| Isolated Harbor reaches 900; a trial run at North reaches 237 | 237 everywhere | 900 everywhere |
| North is at 500; the group starts at Harbor on a clamped 200 and commits 250 | 250 everywhere | 500 / 500 / 250 |
| A rewind to 20 at North; East commits 300 and stops | 300 everywhere | 20 everywhere |

## Options

| Rule | Counterexample |
|---|---|
| A version per move | The table above. A higher conflict threshold would repair only its first two rows. |
| The furthest offset alone | A rewind never propagates. |
| The latest commit | Clock skew, and a start on a stale offset lowers every site. |
| **The furthest offset within a lineage of rewinds** | Independent applications look like a rolling move at first. |

A Python model of one position compared variants of the last rule before it was built. The full rule had no violation in 60,000
random histories. The model is not in the repository; `PositionSimulationTest` checks the real classes.

| Variant | Counterexample | Failures in 3,000 histories |
|---|---|---|
| A commit takes the newest known lineage | East's consumer never read North's rewind, yet its next commit replaces it. | 1,104 lost rewinds |
| A rewind supersedes all known lineages | A stale commit 2 records back at East cancels a rewind to 20. | 334 lost rewinds |
| Only backward commits are rewinds | The group is at 300, and is reset to 150 at a site that still has 100. | 337 lost rewinds |
| Compacted commits are ignored | A rewind to 20 and progress to 120 leave only 120, which looks like an advance from 100. | 101 lost rewinds |
| No timeout | One backward commit at the old site holds all others back for good. | 707 frozen positions |
| A third site ignores stopped participants of a conflict | The stopped application moves there and starts at the other's position. | 13 skips |

## What the model omitted

| Part | Rejected by reasoning | Built |
|---|---|---|
| Expiry | A site that the group has left has no commit that can expire, so its checkpoint would keep a deleted group alive. Retiring it at the move would end conflicts with a stopped job. | It becomes *passive*: it counts for the maximum, and retires with the commit that replaced it. |
| Two starts at `latest` | As disjoint vectors, starts on two sites' seeds would conflict too. | A first commit has a start ID. A seed has none and continues any lineage. |
| Old workers | Sending them the rewind vector: they require a counter of the sending site, and take the lowest of equal versions. | A second vector of runs has the old meaning. An old worker's run counts as a rewind. |
| Overlap "while connected" | Tracking each link per position | One interval adds at most a quarter of the timeout, so an outage cannot fill it. |
| A deleted copy | Never retiring a removed offset would restore deleted groups. | The local topic ID is stored, and compared after the removal. |
| Cleaned tombstones | The age of the stored state, which assumed the default `delete.retention.ms` | An offset gap in unread records starts a read of the whole partition. |
| New topics of a classic pattern | Seeding every new topic for every group costs groups x partitions. | New origins of a topic that is read, broker-side patterns, and names with the prefix of a subscribed one. Without the last, a stock consumer in `chaos` skipped 218 records. |

Exporting the first repetition of a translation replaced the adoption of a dark site's offset.

## Wrong guesses

- **Current metadata means a current catalog.** The first restoration compared topic IDs while the catalog still had the deleted copy's.
  It retired the position, and a seed then moved every site to record 0. The composed simulation found it.
- **Seeds are only for other sites.** A site that was dark when a partition was added left it to its dead member, and a failback skipped.
- **A start ID can be stored lazily.** After a crash and a compaction, a moved group's commit looked like a second start. A position that has
  checkpoints now continues the root lineage when the log is read again.
- **Only an old site makes old versions.** An old worker also stores new sites' versions without their lineage. Its successor took a past
  move for a rewind until that site's link returned: `upgrade-test` measured an age of 17.9 s twice. A run that continues such a version now supersedes it.
- **The code would shrink.** It grew: two vectors, timers, inferred seeds, limits and accessors outweigh the removed override counting.

## A reset that depended on the reader

`DemoIT` failed twice with checkpoint ages of 23.8 and 26.6 s after North's return. The first guess, that North waited for its dead members,
was wrong: the late group in the log had no members, and Harbor's position was too low as well.

An advance without a leader epoch is a reset if no commit preceded it within 7 s. An unchanged commit did not store its time, but a snapshot
moved the read offset past it. Positions in Harbor's topics are unchanged while its link is cut, so North's replay took the next advance for a
rewind. That lineage was concurrent with the move's, and the lowest won at every site. `ResetDetectionTest` reproduces this and two more ways in
which the result depended on the reader. The demo's state was not kept, so its sequence is inferred from the symptoms.

| Input of the decision | Fault | Now |
|---|---|---|
| The time of an unchanged commit | Not stored | Stored with the next snapshot, if the consumer has no members and no leader epoch |
| The interval between commits | Measured by read time, so a worker's pause of 3 s made a reset | Measured by record timestamps. Activity still uses the worker's clock. |
| The leader epoch of an unchanged commit | Not stored, so a successor missed a real reset | Stored with the next snapshot |

Such a consumer now causes as many state writes when it is idle as when it advances, one per block every 10 s. That cost was not measured.
