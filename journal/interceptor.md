# Dropping records that were processed at another site

## Problem

A group that moves during a backlog starts at a clamped position and later receives records that it has processed. In
`OutageFailoverIT`, a stock consumer repeats all 60 such records and one with the interceptor repeats none. Dropping a
record that the group wants is data loss, and a `ConsumerInterceptor` sees records but neither seeks nor assignments.

## Options

These were compared by counterexample, not by measurement.

| Rule | Counterexample |
|---|---|
| Drop every record below the checkpoint | A replay after a seek or a reset is dropped. |
| Drop only from the offset that the translator committed | Members start one after another at a failover. After the first rebalance, the rest of the backlog repeats. |
| Drop from the group's commit; remember seeks in memory | A consumer seeks back, replays past the clamped offset, commits and restarts. Workers saw only a rising commit, so its successor drops the rest of the replay. |
| The same, and let the consumer delete the clamped position | Every application needs Write on a topic with which it could make other groups drop records. |
| The same, and store a seek as a commit of a companion group | Chosen. It needs only Read on one more group. |

## Cases that shaped it

- A reset can go up and still be a rewind: clamped at 500, checkpoint at 1,000, reset to 700. A consumer that is
  dropping commits only fetch positions, which have a leader epoch. A reset has none, and ends the dropping. Before
  workers applied that rule, the test's group lost 40 records that it had been reset to.
- A worker takeover puts a marker exactly at the clamped offset, so the first record is above the commit, as after a
  forward seek. A second consumer reads the first record at the commit to distinguish the two.
- If the copy had no record at the switch, resuming and `seekToBeginning` fetch the same record. The interceptor
  delivers.

## Review: a seek that cannot be stored

The first version delivered the replay and retried the write a minute later. A consumer that committed and exited before
then left its successor dropping the remainder.

| Option | Counterexample |
|---|---|
| Store evidence of dropping, and resume only at a commit that matches it | The replay ends at the same log end, so the brokers' state equals that of a history without the seek. |
| **Deliver only after the write** | Chosen. The wait ends at `max.poll.interval.ms`, when a member can no longer commit. |

Two more cases dropped replayed records. A principal with Describe but not Read on the companion group could read seeks
and never store one, so dropping now starts with a write. A consumer that lost a partition and regained it at the same
offset missed the intermediate owner's seek, so it now rereads the stored seek every second while it drops.

## What remains

An `assign()` consumer can still commit after that timeout. A seek to the current offset, and `seekToBeginning` in a copy
that was empty at the switch, produce the same fetches as no seek. The first drops, and the second repeats.
