# Slow machines and a site's return, on separate machines

## Questions for separate machines

One machine cannot run Bixby's load with replicated brokers and idle cores, so it cannot answer these:

1. With one slow broker and one slow worker, how old are the checkpoints in each phase, and what do a stock producer and a stock commit need on the same brokers?
2. What do the senders wait for in Harbor's backlog and after North's return, and how are the leaders spread then?
3. Do the changes to those paths hold at the full size, with 40 brokers per site and an outage of 30 minutes?

Nine brokers of 8 vCPUs per site are the smallest deployment that has carried the whole load, so they answer the first two.

## Method

The set-up and the load are those of [the earlier runs](time-breakdown.md#method): ten shards with mixed traffic, and a gateway with 100 members. Brokers ran Kafka 4.2.2 with replication factor 3, and each of a site's three workers had 4 vCPUs.
One of Harbor's workers was killed a few seconds after the link's return. After the recovery it was restarted, and all of North, with its controller, was killed for 60 s.

A *slowed* process gets SIGSTOP and SIGCONT every 100 ms: a broker runs for 40 ms, and a worker for 30 ms. That adds to what its host withholds, which differed far more between the runs than the builds do.
At each site, a stock producer wrote 60 records/s to 120 partitions, and a stock consumer per partition of `__consumer_offsets` committed every 2 s. Ages by phase are from the checker's status lines, which show one second in five.

The *link's limit* is the backlog at its achieved compression, over the budget that live traffic leaves. Both are from the IP lengths of the packets that the workers sent.

## Nine brokers per site

The outage lasted 180 s. One worker of East was slowed throughout. In the first two runs, so was one broker of Harbor, and later one of North. In the third, the hosts withheld over half of the CPU from a broker of each site, so none was slowed.
**These are single runs, the third on other machines, so they show mechanisms and no gain.** Times are in seconds.

| | `35f0e04a` | `008ca2e8`, before the changes | `a1b7240e`, with their first version |
|---|---|---|---|
| CPU withheld from the brokers: mean / most, in % | 11 / 53, and 40 from the slowed one | 5 / 21 | 25 / 58 |
| The slowed worker: hands over after / oldest checkpoint | 20 / 7 | About 55 / **47** | 4 / **11** |
| Recovery / the link's limit | **Not within 178**, when the broker was released | **87** / 28 | **128** / 24 |
| Senders to Harbor waited for the link / the target / positions, in % | 4 to 19 / 70 to 90 / 1 to 6 | 27 / 48 / 9 | 26 / 28 / 38 |
| Oldest checkpoint in the backlog | **20** | **19** | **42** |
| Slowest stock write / commit at Harbor in the backlog | **57** / 0.6 | 8 / 2.0 | **15** / 2.7 |
| Partitions of about 11,400 that North's busiest leader had after the return | 3,786 | 3,769 | 3,779 |
| North's copies, after its brokers listen | 35 | **About 290**, when Kafka rebalanced the leaders | **Not within 130**, when the workers were stopped for the control below |
| Oldest checkpoint after the return | **39** | **128** | **Over 118** |

- In the first run, eight shards of the checker never saw the copies current before North's failure, so their groups did not move. Three stock producers then wrote 39 MB/s to North beside that load, with its uneven leaders.
- P2 to P4 and P7 held in every shard that finished, and no moved group skipped a record. In the third run, one shard never saw all its copies within 1 s, gave up during the cut, and reported Harbor's backlog as missing.
- In the second run, starting a profiler discarded the compiled code of one worker of Harbor, which cost the direction from Harbor about 8 s. One worker of North had the same at its return.

**Leaders.** After a kill of all brokers, each partition goes to its last leader, and Kafka rebalances them only after 300 s. In all three runs one broker led a third of the partitions, and one had 22 to 38 of the 50 offsets partitions. This, and not the slowed broker, limited the return.
Requests waited 1 to 2 ms in that broker's queue, but a follower's fetch took 10 ms of CPU instead of 1.6 ms, and a produce request waited 150 ms to 4.5 s for the followers.

**What the third run changed.** Its rule for slow workers [moved shards 40 times](worker-delay-probe.md), mostly between healthy workers, and each move in a backlog cost 15 to 25 s of age. Position shards also [starved](bugs/permit-queue-starves-shards.md) in the queue for the busy leader. Both were fixed afterwards.

### Local writes

| Slowest stock write per 5 or 10 s | With copying | Without |
|---|---|---|
| Harbor's saturated broker, `35f0e04a` | Rising to 30 s with live records, and to 57 s in the backlog | 1.5 to 4.7 s during the cut, once its queue had drained |
| North's busiest leader, `a1b7240e` | Up to 75 s | 0.5 to 2.8 s, from 10 s after SIGSTOP of North's workers |

Each is one comparison, and the checker's reads of the copies stop with the copying. Still, both show that [copying blocks local writes](bugs/appends-block-local-writes.md) on a saturated broker.
Whether the [larger amounts in flight](slow-broker-records.md) made that worse is not known: `008ca2e8` had 7 to 12 s at such a leader, but on quieter hosts.

## The full size

One run of `ddf9d151` on 143 machines: 40 brokers of 4 vCPUs per site, and an outage of 1,809 s. The hosts withheld 38 to 57% of the CPU from about one broker per site, and at times 24 to 55% from workers.
During the cut, one broker of North was slowed for 180 s, and one of its workers for the last 120 s of those. **No process was slowed in the backlog or at North's return.**
Unlike the earlier run, Harbor was not cut again before North's failure, so P8 had only a few records to check.

**Two of the checker's ten shards saw more than the workers reported.** They had the copies current after 462 and 603 s, and confirmed ages of 32 and 318 s in the backlog. The workers then reported at most 11 s, and all copies current after 437 s.
The second shard's machine lost 45% of its CPU, and was still reading copies three minutes later; the first had a normal machine. The checker interprets a position by the records that it has read, which may explain both, but **that is not traced**.
The table has the other eight shards, and times in seconds.

| | `d205b70f`, on other machines | `ddf9d151` |
|---|---|---|
| **Recovery** / the limit with plain zstd / the link's limit | 423 / 428 / not measured | **430 to 437** / 420 / 290 |
| Budget used / in the busiest second | 77 / 93% | 74 / 92% |
| Compression ratio of the backlog | 3.7 | 3.7 |
| *Workers finished: half / 90% / last* | | |
| Checkpoints within 10 s after the link's return | 5 / 6 / 6 | 6 / 12 / 12 |
| Copies within 2.5 s | 376 / 424 / 424 | 403 / 437 / 437 |
| North's copies, after its brokers listen | Last: 54 | 52 / 52 / 52 |
| North's checkpoints, by its workers' reports | Last: 63 | 23 / 28 / 28 |
| *Oldest checkpoint* | | |
| Whole run: median / slowest 1% / slowest | 1.0 / 25.7 / **72** | 1.2 / 7.2 / **26.5** |
| With the slowed broker, and then the slowed worker | | 7.0; the worker handed over after 5 s |
| At the link's return, with the takeover / in the rest of the backlog | **72** | **10.9** / **10.7** once, and mostly 5 to 6 |
| While the restarted worker took its shards back | | **13** |
| While North's groups moved away | | **25** |
| After North's return | **About 65** | **26.5** |
| *During the recovery, in %* | | |
| Workers' machines: user / kernel / disk / withheld / idle | 20 / 20 / 0 / 15 / 45 | 34 / 28 / 0 / 11 / 27 |
| Brokers' machines: the same | 21 / 22 / 0.5 / 9 / 48 | 23 / 22 / 1 / 8 / 46 |
| Senders to Harbor: waiting for the link / the target / fetches / encoding / positions | [Counted differently](link-idle-time.md) | 73 / 19 / 1 / 2 / 3 |
| Senders from Harbor: the same | | 90 / 0 / 1 / 4 / 3 |
| *Stock clients in the backlog* | | |
| Write: median / slowest | | 0.01 / 1.1 |
| Commit: median / slowest | | 0.015 / 1.6 |
| The load's slowest write over the whole run, outside / in a transaction | **18** / **21** | 7.1 / **38** |

All ten shards and the gateway checked 112 million writes, 213 million copies and 88 million positions. P2 to P4 and P6 to P8 held, and no moved group skipped a record. **P5 was missed, and P1's time bound by the two transactional shards**, one of them also before any fault.
The gateway's consumers paused for 13.7 s at North's failure and 7.2 s at the failback. They skipped nothing and repeated 3,130 records, and two writes were stored at two origins. The largest worker had 2.4 GB of resident memory, with the default heap.

| Seconds after the link's return | To / from Harbor, Mbit/s | State |
|---|---|---|
| 0 to 30 | 125 / 150 | The first import and the takeover; backlogs yield |
| 30 to 400 | 255 to 340 / 300 to 347 | The link is the limit. Live traffic takes 84. |
| 400 to 437 | 324, falling to 115 / 80 to 136 | Only the direction to Harbor has a backlog |

**Why the last were last.** Harbor's two remaining workers appended both sites' backlogs on machines that were 80 to 90% busy, so their senders waited for the target for a fifth of the time.

**North's return.** Its busiest broker led 891 partitions, three times the mean, and stock writes and commits took at most 2.7 and 1.6 s once their queues had drained. So the brokers were not the limit, unlike on nine per site.
The workers' machines were 92 to 98% busy. Each worker had 1.8 to 2.4 cores, of which the compilers and the collector took 0.4 to 0.9, and most of the rest went to the network's tunnel. Senders waited for the target for 41% of the time, and yielded to positions for 38%.
After the load had ended, three stock producers wrote 1.8 GB there in 10.4 s. The backlog of 96 s would take them 16 s, so the copies needed 3.3 times that.

**North's failure.** One of East's workers lost 55% of its CPU while the groups moved there. Its threads still started on time, so it handed over only after its queues had been long for about 10 s.

## The small reproductions

Three alternating runs, with all four reproductions at once on 8 idle vCPUs each. The figures are the oldest checkpoints in seconds. The vCPUs waited for their host for 80, 14 and 1 s with the release, and 11, 3 and 13 s with the changes.

| | `35f0e04a` | `0fc613dd` |
|---|---|---|
| One broker runs for 50 ms after each pause of 1 s | **13.4**, **10.5**, 9.1 | 6.7, 6.6, 7.9 |
| One worker shares a core with 120 busy loops | **20.3**, **29.8**, **13.5** | 4.2, 3.2, 4.9 |
| One worker runs for 50 ms after each pause of 1 s | **11.0**, **10.9**, 7.9 | 2.6, 2.2, 2.3 |
| A site returns with 200,000 positions at one worker | **14.0**, **13.2**, 9.6 | 8.0, 7.6, 7.6 |

**On a contended host, the first and the last still miss 10 s:** [12.3 to 32.6 s](position-standby-transactions.md#measurements) and [14.3 and 17.4 s](position-parallel-shards.md).

## One machine

Two series of three alternating runs of [the 180 s outage](final-comparison.md#method) on 32 idle vCPUs, each build with its own load and checker. The seeds were 52101 to 52103, and 52201 to 52203.

| | `35f0e04a` | `6c1ea6c9` | `35f0e04a` | `e52ce56d` |
|---|---|---|---|---|
| Recovery, s | 38.2, 32.2, 34.6 | 34.1, 33.1, 30.9 | 39.3, 32.0, 35.1 | 34.1, 35.0, 31.1 |
| Oldest checkpoint after the warm-up, s | **10.1**, **10.2**, 9.9 | 8.2, 8.3, 7.8 | 9.6, 8.9, 9.7 | 8.7, 8.7, 7.7 |
| Promises missed | **P1 and P5**; **P5**; none | None | **P1**; none; none | None; **P5, at the first commits**; none |
| Cores of all workers | 11.4, 12.3, 12.2 | 12.2, 12.1, 12.3 | 11.3, 12.0, 11.9 | 12.0, 12.1, 12.0 |
| Host wait, s | 87, 33, 28 | 7, 9, 5 | 308, 23, 19 | 36, 244, 7 |

The recovery differs less than the runs of one build do. Both slow writes, of 18 and 19 s, were in a machine's first run.

## What stands in the way

| Aim | Obstacle | Measurement |
|---|---|---|
| A recovery within 1.2 times the link's limit | The link carries at most 347 of the budget's 400 Mbit/s over 10 s. With live traffic, that alone gives 1.2 times. The first 30 s and the tail add the rest. | 1.5 times at the full size |
| P5 at a site's return | Cold workers saturate their 4 vCPUs with compiling, loading, importing and copying | 26.5 s |
| P5 while shards move | A new owner loads its shards only after the move. Loading ahead was not built. | 11 to 13 s, and 25 s with a slow worker in a mass move |
| A return, and P1, on few brokers | One broker leads a third of the partitions for 300 s, and [the workers' small batches saturate it](bugs/appends-block-local-writes.md) | Copies after 290 s; the final code has not run there |
