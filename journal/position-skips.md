# Skipped records and lost rewinds

## Problem

The first merge rule ([position-conflicts.md](position-conflicts.md)) documented four ways to skip a record, and an
independent review found more. Each row is a test in `SkipPreventionTest`, which was also run with its fix removed.

| History | Without the fix | Fix |
|---|---|---|
| Two moves before a checkpoint arrives, with a rewind | 300 instead of 20 | A site takes the lowest concurrent position even if one is its own |
| A timed-out `EndTxn` arrives during the next transaction | 200 instead of 3 | It is not resent; the shard takes a new epoch |
| A commit is exported, and its worker dies before storing it | The returning site's 50 replaces 60 | Counters come from the record's timestamp, so a replay derives the same generation |
| An `assign()` consumer commits every 60 s | 500 instead of 103 | A regular interval extends the activity timeout |
| The same with irregular commits | 600 instead of 103 | Two disregarded translations are a conflict |
| A job at East shares the ID of a running consumer | 500 instead of 400, and never a conflict | A consumer's second override is a conflict |
| A takeover while a consumer repeats its offset | 500 instead of 100 | The activity is stored while it defers a translation |
| A takeover before a surviving member's stale auto-commit | 100 instead of 20 | The displacement is stored |
| The state topic loses a translated rewind | 100 instead of 10 | No advance until a changed checkpoint arrives |
| `__consumer_offsets` loses a local rewind | 100 instead of 10 | A commit above the stored one is replaced |
| The transactional ID expires while a site is dark | Its old translation rewinds all sites | The producer ID is stored |
| A partition of an `assign()` consumer has no commit | No position | Seeded |
| A group commits a seed unchanged and moves back | No position | That commit is exported |
| The site of an idle position's checkpoint is removed | 100 instead of 10 | Its checkpoints retire, so the active site adopts them |

The first fix needs the third: once concurrent positions lower each other, a replayed commit must not look concurrent.
It excludes generations without a common ancestor, or an offset synced by MirrorMaker 2 would rewind its source.

## Options that were rejected without being built

- **Extend the activity timeout after one long interval.** A consumer that was idle for a minute and then moved would
  delay its old site by a minute, against P5. With two equal intervals the new site's next commit is due when the
  protection ends. If the consumer commits there earlier, the old site does exceed P5, by up to one interval.
- **A conflict after one disregarded translation.** A failback that starts with a rewind has the same log.
- **Seed every topic with a commit.** The `bixby` groups read 10 random partitions of 30-partition topics, so 200,000
  positions would become about 6 million. Seeding from one eighth of a topic bounds the factor to 8.
  It measured 3.7, which was still too much, so the threshold is now one half ([position-speed.md](position-speed.md)).

## What cannot be distinguished

- North commits 500, East 515, North 530, each after the previous one was translated. One group that moves and two
  that take turns write identical logs; they differ only in an `OffsetFetch`, which brokers do not record. Refusing
  to advance would end failback.
- An assigned partition without a commit leaves no trace at a broker, like one that is not assigned.
- A reset to the translated offset is the same record as an idle consumer's auto-commit.
- A consumer that starts before a rewind is translated has already fetched its offset, and no commit can move it.

Two moves to one site of an `assign()` consumer whose first commit there is each time below the translation are taken
for a conflict. It is reported, and `failover` resolves it.

## The two earlier changes to the simulation

- **Seed 15** lost no strictness. The excluded offset is checked when the members fetch it, against the commits that
  the freshness check left valid.
- **Seed 9026** corrected a real error: concurrent commits cannot converge on the latest. But nothing then checked
  concurrent commits for rewinds, which hid the first row above. Every run now ends with moves under faults, after
  which each other site must be at or below the highest commit since the last rewind, or report a conflict.

**Seed 556** failed at d38b218 with 30 instead of 16. A trace showed Harbor detect its restart, fail its first
transaction, and reload within the continuity timeout, so its dead members counted as active. 5f68a87 fixed that cause,
and a scenario test now fails without that fix. **Seed 310** failed with the first version of the new conflict rule: an
unchanged commit cleared the override count in memory only. **Seeds 2446 and 7008** left Harbor at an old position for
good: East exported an adopted offset to Harbor alone, and died before storing it. A generation that no commit caused
is now exported only once it is stored. A power loss that removes an exported generation from both topics can still
have that effect, until the group next commits at that site.

## The history checker

- A broker outage restarted the P5 age and the P1 latency, so a checkpoint could be 9 s old before it and 9 s more after
  it. The time before the outage now counts. The exemption still covers the whole site, not only the broker's partitions.
- Positions were fetched about once per commit during any outage, which samples P4 less often. Broker outages have the
  full rate again; link and site outages keep the lower one.
- Dating a commit's arrival from the first observation of its offset, and lag from the last fetch, hides no violation.
- The checker compares positions with a group's highest commit, so it cannot detect a lost rewind. The simulation does.

## A reloaded source undid a rewind

The fourth independent check saw a target return to an older commit for 0.4 s after its source's shard had reloaded. A commit is exported before it is stored, so the loaded
checkpoint can be older than the exported one, and the snapshot sent it while the replayed commit awaited its conversion. After a rewind that is a higher offset, at which a consumer
would skip the rewound records. The simulation missed it because its conversions are immediate. Such a position is now exported only once the last replayed commit is converted.
Storing before exporting would add a transaction to every checkpoint's age. A target cannot refuse older checkpoints, because a source that lost its log's tail must be able to go back.
