# Shards starved in the queue for a busy broker

**Found by** a simulation of a site's return on 27 brokers, where one broker led 38 offsets partitions. **Fixed** in the simulation; it has not run on a cluster.

**Symptom.** On the cluster, the first import took 60 to 80 s, and late shards often logged `No transaction runs`. With 13 shards of 270 groups per worker on one broker and writes of 0.8 s, 7 of 25 simulated shards began no transaction in 45 s.

**Cause.** A waiting shard reserved as many requests as its last transaction had, which is none after a takeover. Shards that come earlier in a tick therefore passed it whenever the broker had room.
By reading, a shard that then gave its lookups one more tick also returned its permit, and queued again.

**Fix.** A shard that has waited for 0.3 s reserves at least one round of requests, and keeps its permit during that tick. Three requests per connection are admitted instead of two.

| Simulated ages after the first 40 s, in seconds | Before | 2 per connection | **3** | 4 |
|---|---|---|---|---|
| 13 shards, writes of 0.4 s | 9 | 9 to 10 | **8** | 4 to 7 |
| 13 shards, 0.8 s | No import | 18 to 26 | **13 to 15** | 13 to 20 |
| 7 shards in a backlog, 1 s | 12 to 15 | 12 to 15 | **10 to 21** | 14 to 21 |
| 7 shards in a backlog, 1.6 s | 19 to 39 | 18 to 23 | **18 to 22** | 17 to 33 |

**Cost.** More groups wait in open transactions at a time.

**Test.** `TransactionSchedulerTest.shardsWithoutAPreviousTransactionAreNotPassedByLaterOnes`. The retained permit has no test of its own.
