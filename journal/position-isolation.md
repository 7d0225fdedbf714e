# Keeping positions current through a broker's failure and a site's return

## Problem

At a0effeb one failed broker delayed most position shards, any failed write reloaded a shard and stopped its export, and a takeover needed a transaction with three markers.
`bench failures` with 12 brokers on separate machines showed 10.4 and 11.7 s for positions without a replica on the failed broker. With three brokers it showed 31 s after a site's return,
and offsets that could not be fetched for 20 s after all workers had died.

docs/position-commits.md describes the result, and [position-state-store.md](position-state-store.md) where the state went.

## Recognizing translations without the state topic

A replacement ID has a new producer ID, and a successor must know that its commits are translations.

| Option | Outcome |
|---|---|
| Store the producer ID in the state topic first | That partition may be on the failed broker too |
| A header record in every transaction | One more write per transaction, and compaction keeps only the last header, after the translations |
| A control group per producer ID | Group listings grow with every replacement |
| **One claim per shard, fetched before the replay** | No cost in a steady state, and a takeover needs no transaction |

## A broker's failure

Maximum age of the positions with no offsets or data replica on the broker, in seconds. The target is 2.5. Each figure is one run, and other changes landed between the rows.

| Build | Where | SIGKILL | SIGSTOP | What the traces showed |
|---|---|---|---|---|
| a0effeb | 12 brokers, separate machines | 10.4 | 11.7 | |
| Offsets-only transactions (2288797) | 7 brokers, one busy machine | 10.1 | | The first `TxnOffsetCommit` waits for the dead coordinator's verification. I had taken that window for negligible. |
| With a probe of the coordinator, and no abort before the partition is writable (071fe85) | The same | 10.1 | 6.0 | A request whose coordinator was not cached took connection 0, behind one that waited for the dead follower |
| The same (be4afae) | 12 brokers, separate machines | 7.0, 3.7 | 10.4, 3.4 | |
| Connections are chosen once the coordinator is known (f6c7a1e) | The same | 3.9, 3.2 | | In three traced shards the commits were at most 1.7 s behind. The rest was not explained. |
| One request per connection | The same | 3.4, 4.0 | 3.2, 3.4 | |

Kafka itself couples healthy partitions: a coordinator has one marker request in flight per broker, so by its source, a marker that waits for a dead follower holds up all later ones.
That fits the healthy IDs that stalled in the traces, and is why a replacement prefers another coordinator.

## A site's return

Three brokers on separate machines with 4 vCPUs, 1,000 groups, three workers. The target is 5 s, and P5 is 10 s. In these runs an application's first transaction mostly took 5 to 9 s, and 6.4 s in one run without workers.

| Build | Maximum age, s |
|---|---|
| a0effeb | 31.2 |
| Offsets-only transactions, up to 128 connections for commits (a12d0af) | 14.5 |
| 12 connections for commits, to stay within 48 (be4afae) | 19.2, 17.5 |
| Fewer transactions in flight while markers queue (f6c7a1e) | 19.4, 12.7 |
| State appends do not wait for replication; any idle connection takes the next commit | 16.9; with 48 connections for commits 13.9 |
| Lookups continue during a transaction; a takeover begins with a long transaction timeout | 12.7, 20.3; with 48 connections 15.9, 20.6 |

I expected the marker queue to be the limit, as it was at a0effeb. The trace showed something else first. One cold broker leads every partition, and a replicated write takes about 0.3 s.
A connection carries one write at a time, so 36 connections commit about 120 groups per second, and one round over all groups takes over 5 s. Two connections took up to 4 s for a worker's 34 state claims.
With 48 connections the commits took about 1 s, and the markers then took 2 to 3 s. Most shards needed two or three rounds.

None of the last three changes shows a gain beyond the spread of the runs, and nor do 48 connections, so the limit stayed at 12. **P5 is still missed here.** In every run the age was within 3 s of the time
until all copies were current. Not tried: sending the `EndTxn` requests of all shards together, so that their markers share a request. That cannot suffice, because the rate of commits alone exceeds 10 s from about 1,200 groups on.

To see whether copying delays the import, I let it wait up to 12 s for the import instead of 2 s. Three deployments of each build ran side by side, with two returns each.

| Head start | Maximum age, s | Copies current, s |
|---|---|---|
| **2 s** (75d8c9b) | 24.1, 16.6; 16.6, 17.5; 16.5, 15.2 | 21.7, 15.6; 15.9, 16.9; 16.4, 15.6 |
| Up to 12 s | 24.9, 19.3; 15.9, 13.0; 12.6, 9.6 | 23.0, 23.5; 17.8, 21.8; 17.4, 17.2 |

The medians gain 2.1 s of age and lose 3.7 s of copying, both within the spread, and five of six returns still miss P5. The cold broker is the limit, so the head start stayed.
In the slowest return of each build, an application's write took over 10 s, which also misses the time bound of P1's check.

## Wrong guesses

- The first stall rule compared a step only with earlier steps and the median. A pause of a returning cluster then replaced 24 IDs within a second. A step now gets more time until a later transaction overtakes it.
- A fixed transaction timeout of 1.5 s that grew only after two long transactions starved groups in the simulated overload, because the brokers aborted too many.
- a0effeb wrote a marker into an idle partition every minute. Without it, the stored leader epoch stayed old, and the next owner took an ordinary election for a restart of the site. The owner now asks for the epoch.
