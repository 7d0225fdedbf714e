# All dimensions at once

## Questions for separate machines

Bixby's load alone nearly saturates one machine with 32 vCPUs, so a multiple of it needs a cluster:

1. Do the promises hold with four times the records, partitions, groups and budget at once?
2. Which part saturates first, and what would ten times need?

Wrong guess: that the cost on brokers is per request, so that 20 larger brokers per site would carry that load.

## 20 brokers per site

Each site had 20 brokers of 6 vCPUs with replication factor 3, and eight workers of 4. The load was [the main job's mix](time-breakdown.md#method) at `--scale 4`, with a budget of 1,600 Mbit/s.

| Commit | Result |
|---|---|
| `5029e5a0` | Never current, without any fault: copies ran at about 60% of the load. Brokers spent up to 64% of their time in the kernel, and first writes took 11 to 21 s already at a scale of 0.3. |
| The same, with a read-ahead of 128 kB | No write of that warm-up took 10 s. At `--scale 4` the copies ran at 70 to 90%, and checkpoints were up to 158 s old. |

**The read-ahead.** The machines' disks had a read-ahead of 8 MB, so the first access to each memory-mapped index file zeroed 8 MB. The compacted topics roll their segments every 20 s.
All earlier runs on separate machines had this, and it explains their slow first writes, for which we had suspected the workers' fences.

In the second run the workers used 1.2 of 4 cores. The brokers were 75% busy, and the hosts withheld 45 to 65% of the CPU from six of them, which were then saturated.
Of the brokers' runnable stacks, 40% handled fetches, 25% were the log cleaner, and 8% handled produce requests. The workers made it worse: timeouts led to fences of whole shards, and lateness led to seeds.

## 40 brokers per site

This ran `449df3ee`, which has [the fixes for those fences](slow-markers.md) and seeds, and fetches less often from a slow broker. Each site had 40 brokers of 6 vCPUs with Kafka 4.2.2 and a cleaner buffer of 8 MB,
and eight workers of 4. The load ran in 28 shards. The hosts withheld about half of the CPU from two brokers of each site.

| Scale | Result |
|---|---|
| 4 | The copies kept up, but the slowest partition lagged by 3 to 7 s throughout. The load starts a shard's groups only when all of its copies are within 1 s, so only the six transactional shards had groups. Their checkpoints reached 32 s. The run was stopped without an outage or a check. |
| 2, beside the idle topics of that run, with 800 Mbit/s | A 61 s outage, with one of Harbor's workers killed, recovered in **45.6 s**, against a limit of 13 s. The backlog was gone after 32 s, and the rest was the lag of the slow brokers. **P5 was missed with 29 s**, and with 14 s before the outage. **Some writes took over 10 s.** All 25.8 million copies were exact, and the busiest second used 86% of the budget. |

**No multiple has held every promise, and four times the load has not completed.**

## What limits it

At a scale of 4, the median broker used 2.2 of its 6 vCPUs and a worker 1.2 of 4. The limit is the slowest broker: every write to a partition with a replica there waits for it, and a position needs several such writes in a row.
With hosts that withhold half of the CPU from one machine in twenty, about 15% of the partitions have such a replica. No run had dedicated machines, so it is not known what would saturate next.

Ten times the load would need brokers without such neighbors, about 100 of 6 vCPUs per site at the same utilization, and about 20 workers. That is an extrapolation.
The workers' requests [grow with workers times brokers](scaling.md), and `__consumer_offsets` would need more than its 50 partitions, because one partition is the unit of a position transaction.

## Questions after the work on slow machines

1. Do twice and four times the load now hold every promise? If not, which resource prevents it?
2. Does one gateway carry 1,000 members through an automatic switch and the failback, with 40 brokers per site?

The smallest deployment that has kept up with four times the load had 40 brokers of 6 vCPUs and eight workers per site, so these runs use it too.
