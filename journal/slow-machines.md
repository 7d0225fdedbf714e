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
