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

**Neither multiple held every promise there, and four times the load did not complete.**

## What limits it

At a scale of 4, the median broker used 2.2 of its 6 vCPUs and a worker 1.2 of 4. The limit is the slowest broker: every write to a partition with a replica there waits for it, and a position needs several such writes in a row.
With hosts that withhold half of the CPU from one machine in twenty, about 15% of the partitions have such a replica. No run had dedicated machines, so it is not known what would saturate next.

Ten times the load would need brokers without such neighbors, about 100 of 6 vCPUs per site at the same utilization, and about 20 workers. That is an extrapolation.
The workers' requests [grow with workers times brokers](scaling.md), and `__consumer_offsets` would need more than its 50 partitions, because one partition is the unit of a position transaction.

## After the work on slow machines

The questions for separate machines were:

1. Do twice and four times the load now hold every promise? If not, which resource prevents it?
2. Does one gateway carry 1,000 members through an automatic switch and the failback, with 40 brokers per site?
3. After the first two runs: are checkpoints younger if queues below 1 s move no shard?

The smallest deployment that has kept up with four times the load had 40 brokers of 6 vCPUs and eight workers of 4 per site, so these runs used it too. The load ran in 40 shards, beside the idle topics and groups of a warm-up at a scale of 0.4.
Harbor was cut off for 62 s, and one of its workers was killed 5 s after the return. These are single runs, the third on other machines. Times are in seconds.

| | Twice, `1d31ed8c` | Four times, `1d31ed8c` | Twice, `4ef1d4a4` without moves for short queues |
|---|---|---|---|
| Records/s per site; the transactional shards fell behind | 27,300 | 50,900 | 26,800 |
| Copies checked, all once and in order | 66.8 million | 63.4 million | 27.5 million |
| Positions checked, none past its commit | 46.6 million | 41.2 million | 18.6 million |
| Recovery / the limit with plain zstd | 34 / 14 | 69 / 13 | 31 / 14 |
| Busiest second, of the budget | 86% | 63% | 88% |
| Oldest checkpoint before the cut / in the backlog | **13** / 9.9 | **34** / **55** | **12** / **16** |
| Slowest plain write / transaction, up to the recovery | Under 10 / **over 10** | **11.6** / **71** | **12.7** / **24** |
| In the backlog, workers' machines: busy, mean / busiest | 60 / 97% | 68 / 97% | 60 / 95% |
| Most CPU that a host withheld from a broker / a worker | 41 / 14% | 30 / 7% | 58 / 54% |
| Largest resident memory of a worker | 1.8 GB | 2.4 GB | 1.7 GB |

**Four times the load now completes, and no multiple holds P1's time bound or P5.** No worker crashed, and each run recovered without an operator.

In the first run, one broker of Harbor did not start, and Harbor's workers started 166 s after the load. That site had 39 brokers, and the warm-up had copied nothing to it.

### What prevents it

- **P5 at four times: the workers' CPU.** Without a fault, their machines were 74% busy on average and up to 96%, of which 28 points were the kernel with the network's tunnel. The position thread alone used 0.6 cores.
  Checkpoints were 6 to 10 s old until a worker with queues of 533 ms handed over its shards. One of its peers and a worker of each other site did the same within 17 s, weights changed 20 times in 4 minutes, and the age reached 34 s before the cut. **So this overload outlasts its trigger**, for about 50 s.
- **P5 at twice: moves of shards, and slow brokers.** Both misses before the cut coincided with moves between healthy workers, and a move cost about 8 s.
  Without such moves, the third run still missed it, beside brokers and a worker that lost half of their CPU. That worker is what the rule is for, so **the result is inconclusive and the rule stays**. Loading a shard before its move would remove the cost, and is not built.
- **P1: one slow broker's rounds.** The slow plain writes were at a site with a broker that lost 30 to 58% of its CPU. [The control](local-writes.md) shows that workers add to this. A transaction over 300 partitions waits for nearly every broker several times.

### North's failure at twice the load

After the first run's recovery, all of North was killed for 72 s. Its groups moved with checkpoints of at most 6.1 s, and skipped nothing. Two positions went back by 10 and 28 records, and workers reported [332 false rewinds](bugs/false-rewinds.md), most at the failback.

After the return, 18 of its 40 brokers led nearly all partitions. One led 1,678, and lost a third of its CPU; the workers' requests took 4 to 5 s there. **The copies needed 92 s, checkpoints were 87 s old, and writes took up to 64 s, or 104 s in a transaction.**
All recovered before Kafka's rebalance. The controller refused a preferred election of all partitions with a policy violation, presumably because it needed over 10,000 records.

### 1,000 gateway members

One gateway with 20,000 descriptors carried 1,000 members through that failure and the failback. It held 18,500 descriptors, so it ran at its connection limit, and had 1.7 GB resident. The members skipped nothing, and repeated 7,000 records, at most 142 per group.
**The longest pause was 30.6 s at the failure**, and 11.5 s at the failback, after which the last member had rejoined at 100 s. The members and the gateway shared 8 vCPUs, with a load average of 41, so the gateway's own share of that is not known.
