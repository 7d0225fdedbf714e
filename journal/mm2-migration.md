# Migration from MirrorMaker 2

## Problem

A site that runs MirrorMaker 2 already has `north.orders`, with consumers on it. SiteMirror refused that topic, because its
records have no origin header. Copying again is expensive: a week of two origins at 15 MB/s each is 18 TB, or 4.2 days of a
400 Mbit/s link before compression (calculated).

## Where to resume

The options were compared by reasoning; only the last was built.

| Option | Assessment |
|---|---|
| The last record's timestamp | Timestamps are not ordered, so it can skip |
| MirrorMaker 2's offset syncs | At the source by default, and up to `offset.lag.max` records old |
| A command that writes our offset syncs once | The syncs are a rebuildable index. After their loss an idle partition would be copied again. |
| Connect's source offsets, stored as a catalog entry before the copy becomes writable | Chosen: local, and what MirrorMaker 2 itself resumes from |

The entry also bounds two scans. The fence scan and the recovery of offset syncs both search for an origin header, and
would otherwise read the whole adopted log at each takeover until the first new record.

MirrorMaker 2 cannot be fenced unless it uses transactions, so adoption waits until its Connect group is empty and the
topic has been idle for 3 s. Missing copies wait too, because a running MirrorMaker 2 would write to them.

## Positions among adopted records

Counting back from the adopted end looks exact, and skips in both directions:

- Origin to copy. After a restart the copy holds origin offsets 0–100 and 90–110, and ends at 122. Position 80 is 31 before
  the origin end, which gives copy offset 91 and skips 80–89.
- Copy to origin. With markers or compaction gaps at the origin, 31 unread records span more than 31 origin offsets.

Such positions therefore become the log start. MirrorMaker 2's offset syncs would give fewer repeats, but need a new
request between sites for a state that a running group leaves within seconds.

Wrong guess: that this rule is harmless. An offset that MirrorMaker 2 syncs to a target looks like an application's commit.
If workers already run, it supersedes the source's checkpoint, converts to the log start, and rewinds a stopped group *at its
source*. A commit on a copy that is not adopted yet now gets a generation that supersedes nothing. After the adoption it
cannot be told from an operator's reset, which must propagate, so a checkpoint connector that keeps running still has that
effect. In the run below, one left running superseded the source's checkpoint.

## Compatibility topics

Writing them in the translator's transactions would put every shard's markers into one partition, the only one that
`RemoteClusterUtils` reads, and make position mirroring depend on an optional topic. The leader instead polls the committed
offsets every 5 s and writes the changes. That is proportional to the group count, so it is off by default; it has not
been measured with many groups. It does not know the upstream offset, which `translateOffsets` does not use.

## Conversion

`flows` exists because a one-way file would otherwise become a full mesh. Where nothing is equivalent, the result mirrors
less: the intersection of differing group filters, and no names for a custom filter class. Filters with groups or inline
flags stay one alternation, because MirrorMaker 2 joins the list before compiling it, so `(?i)a,b` also ignores case for `b`.
Unknown keys are named only if they look like keys: a JAAS value without its continuation backslash becomes further keys.

## Runs

MirrorMaker 2 4.3.2 and Kafka 4.4.0 on a shared 32-core machine, once each.

| Run | Result |
|---|---|
| `MigrationIT`: one flow, at least once, SIGTERM | Exact sequence; 22 s, and 32 s on two cores |
| Testbed `mm2-eos`: six flows of 20 partitions, transactional producers that abort one in seven, SIGKILL | Adopted 9–12 s after the kill (6 s session timeout, 3 s idle) |
| The same, then SIGKILL of a worker and a restart without `adopt-topics` | All six copies equal their origins: 30,060 records each, about 11,600 of them adopted |
| Rollback of that run | No gap; each record that SiteMirror had copied appears twice |

Failures: MirrorMaker 2 4.3.2 does not start with kafka-clients 4.4.0, so the test gives it its own client jar. Removing
`adopt-topics` from a file without the converter's exclusions exported `heartbeats`, whose copy collided with the compatibility
topic; either setting now excludes it. It is not excluded always, because an application may use that name.
