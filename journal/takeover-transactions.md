# The transactions of a takeover

## Problem

After a site's return, one broker leads every partition, and a coordinator sends markers one request at a time. Workers of a0effeb submitted 114
fences at once and took queued markers for lost ones, which added 272 claim IDs and 184 repeated fences. Copying resumed after up to 84 s, and an
application's slowest transaction took 7.8 s instead of 0.9 s.

## Options

The figures of the first two are from prototypes, against takeovers of 31 s and 45 s without them.

| Option | Outcome |
|---|---|
| Progress restarts the timeouts | Takeover 13-15 s, application 7-8 s |
| A limit on pending transactions | 25 s and 4 s |
| One transactional ID for several shards | Not built. A marker fences only its own producer ID, and shards move separately. |
| **Claim first, with one claim ID for all shards; limit and watch the remaining fences** | At most 3 transactions for 32 shards in `TakeoverLoadTest` |

A claim needs no marker of the shard's ID, so one transaction serves any number of shards. With the producer ID from the offset syncs, it
needs no answer from the shard's coordinator either. A claimed partition used to be fenced again when the stalled transaction
completed. It now starts its own epoch only for old timestamps, and without interrupting its shard.

The costs: each partition reads its first batch back, and a backlog of old timestamps needs three markers instead of two.

## What a review found

A review by another model found a duplicate. Between a claim and the claiming owner's own marker, another owner could fence the partition with an epoch
between the two and start a backfill. The scan compared markers only with the later epoch. `FormerOwnerTest` has that order now.

## Measurements

Single runs of `bench failures` on a machine that other work kept busy, with other changes in the same builds. The parts were not measured separately.

| Build, brokers at North | Longest copy stall after the return | Slowest transaction, against no workers |
|---|---|---|
| a0effeb, 5 | 7.3 s | 3.7x |
| Shortly before 3dfe155, 3 | 7.6 s | 1.3x |
| f973c8f, 5, at a load average of 270-410 on 32 cores | 51.5 s; the coordinators took 20 s to load | The run timed out |

On separate machines with three brokers, one run each:

| Build | Longest copy stall | Slowest transaction |
|---|---|---|
| a0effeb | 28.9 s | 2.2x |
| a12d0af | **12.9 s**, against a target of 10 s | 1.03x |

The three takeovers took 7.6-9.2 s. The logged partitions waited for a claim ID's incomplete transaction, and no session restarted. The logs do not
show whether their marker was queued, or whether they had missed the ID's first transaction. Collecting partitions for longer before that one was not tried.
