# Ordering positions, and the conflict rule

The rule on this page was replaced; see [position-merge.md](position-merge.md).

## Problem

Three sites hold commits for one group and partition. The newest must win, although a rewind is lower, a returning
site's stale commit is higher, and clocks may be an hour apart. Two applications that merely share a group ID must not
advance each other.

## Options

The first three were rejected on counterexamples and not built.

| Order | Counterexample |
|---|---|
| Highest offset | A rewind never propagates. |
| Commit time | With North's clock an hour ahead, its stale commit beats everything East commits for an hour. |
| One generation number | North → East → North reaches 3 while Harbor is cut off. The group then moves to Harbor, which starts 2, and loses to an older commit. |
| **Version vector per site** | It recognizes that case as concurrent: each site keeps its own, others take the lower. |

A site's own counter starts at its clock in seconds. With counters from 1, a site that had forgotten a deleted group
would reuse a generation that another site's record still supersedes.

## Conflicts

A generation counts how many times in a row a site continued from its own offset while it knew of another's. One such
override is a quick failback. Two mean that both sites continued, which is a conflict. A threshold of three would
tolerate a group that moves back and forth faster than its checkpoints, but a false conflict costs repeats and is
reported, whereas a missed one can skip records. The rule cannot tell independent groups that never overlap in time
from one group that moves.

A received checkpoint is merged only after the shard has read one of its own, later transaction markers. Otherwise a
paused worker could merge East's checkpoint, then read an old local commit and take it for an override. This adds one
transaction cycle, about 300 ms, to the age.

## Wrong guesses and failures

- **Members do not prove activity.** A returning site lists its dead members for 45 s, which would hold back failback.
  After a restart of both coordinator and worker, members count only once their group writes a record.
- **Expiry at the source is not the end of a group.** After a move, an idle partition's checkpoint still belongs to the
  old site, where it expires. The site at which the group is active now adopts it.
- **Readiness came too early.** After an outage shorter than the 7 s activity timeout, the site reported ready while a
  stale commit was still protected (900 instead of 130 in `PositionMirrorTest`). Readiness now waits for such positions.
- **The simulation's first freshness check was wrong** (seed 15): it expected a translation under members that had
  joined but not committed, where the rule is that they keep their offsets. That case is excluded from the freshness
  check and covered by the invariant that no translation replaces an active group's offset.
- **The simulation assumed a causal order that it had not established** (seed 9026): a consumer's progress happened to
  equal the translated offset, so it started no generation, and its next move was concurrent. The sites kept their own
  offsets, as the rule says. The step that precedes a single move now always changes the offset.
- **A commit names no topic ID.** Just after a topic was recreated, a new group's commit was converted with the old ID.
  A position that has or had no offset now waits for fresh topic metadata.

## When `failover` exits with 0

It first accepted every state that waiting seemed unable to improve. The independent check found three moves that then repeated
committed records: the source missed one query, the link was cut, or the target still listed a crashed member. Now only `READY`
is a success. A flag that accepts an unreachable source was not added, because an unplanned move needs no command.
