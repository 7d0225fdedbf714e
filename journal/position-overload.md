# Checkpoint age when brokers or workers are slow

## Problem

No run of `bench recovery` at the full load held every promise. Ages exceeded 10 s at the groups' first commits, after a site's return and in a backlog.
On separate machines with 40 brokers per site they reached 55 s, although every machine was half idle.

A temporary trace logged the steps of each position transaction, and counters logged the events of the state machine. Call the time of one replicated write R.

| Limit of one round over all groups | Time | At R = 0.2 s |
|---|---|---|
| Connections: one commit per connection and R; 267 groups per shard, 10 usable connections | 27 R | 5.4 s |
| Markers: one request per coordinator, leader and R; 50 shards if one broker leads all | 50 R | 10 s |
| One transaction | 7 R | 1.4 s |

A position waits for the running round and then for its own, so the age is about two rounds.

## Causes and changes

Each figure is one run unless stated. *One machine* has 32 idle vCPUs.

| | Cause | Change | Gain by itself |
|---|---|---|---|
| 1 | 12 connections per broker | The count doubles up to 128 while requests queue, if the broker's limits are high | One machine, three brokers, a fixed count of 96. 6,000 groups: return 97.1 to 30.1 s, first commits 14.7 to 9.1 s (reported). 2,000 groups: return 10.4 to 9.2 s. |
| 2 | The reported age stood still while any commit was unsent, so the backlog stayed throttled for minutes | `ImportProgress` counts how often the oldest position was unsent | Only together with 1, and with other changes: on separate machines, age 55 to 32 s, `/ready` 165 to 34 s after a return |
| 3 | A site that was 3 s *late* made both others relay their whole state, each time that it crossed the threshold | A relay needs 3 s without a complete or continued update | First commits of 3,000 groups, one worker: 212,000 to 97,000 imported rows, 82,000 to 44,000 merges |
| 4 | Each first checkpoint was planned only to start its lookup | It starts the lookup directly | The same run: 198,000 to 86,000 plans |
| 5 | The second to fourth commits without a leader epoch took the general path | The fast path counts them | By the rule, three of a position's first four commits; they were 30,000 of 40,000 in that run |
| 6 | Commits waited for a connection inside an open transaction, and missed its send timeout | No transaction begins while 768 commits wait for that broker | Not isolated |
| 7 | A shard on a slow broker looked stalled beside the worker's other shards: 206 abandoned transactions in one run, each followed by 1 to 4 s without one | The transaction continues until its replacement is ready and it has outlasted three claims, for at most 1.5 s | `CommitIsolationTest`: 5 markers instead of 7 for 5 commits |
| 8 | A sender stopped at 32 requests, so change 1 never exceeded 48 connections | It may queue for the connections of a burst | 107 instead of 40 commits per R, by arithmetic |
| 9 | The end of an outage selected the seeds of every group again | Only of those that had exceeded a limit | One pass over all positions during the first import; not timed |
| 10 | The 2.5 s of a clamped position ended only at the next plan | It follows in the last transaction before then | Simulated, R of 0, 0.1, 0.2, 0.3 s: ages 3.1, 3.7, 3.7, 5.1 to 2.7, 2.9, 3.7, 3.3 s, for 19% to 104% more commits |

Change 1 relaxes the documented budget of 48 connections per broker. Under a connection limit that budget stays, and so does the miss.

**The changes were not timed in three alternating pairs**, and 3 to 10 not at all on an idle machine: five shared cores were saturated by the JVMs' start even at a tenth of the load.

## One machine

    bin/sitemirror bench recovery --outage 40s --workers 3 --kill-worker --warm-up 25s --seed 7
    bin/sitemirror bench failures --scale S --workers 3 --phases site_return --warm-up 15s --duration 2s --outage 12s --seed 7

The prototype had 96 connections for commits and 12 for transactions, a clamped wait of 1.25 s, and did not wait for unclamped values. Times are in seconds, from one run each; the larger scale had a warm-up of 20 s.

| | `a4c6e600` | Prototype |
|---|---|---|
| Full load: recovery | 31.8 | 26.0 |
| Maximum age after the warm-up / confirmed / p99 | **10.7** / 8.3 / 7.1 | 9.7 / 7.5 / 6.6 |
| First commits within 5 s | **P5 and P1 missed** | **P5 missed** |
| Return with three brokers, scale 0.1 / 0.3 | **10.4 / 97.1** | 9.2 / **30.1** |
| Sending / marker of a transaction then, scale 0.3 | 4 to 8 / 0.3 to 1.8 | 0.2 to 0.4 / 2.9 to 3.4 |

## Separate machines

One run per build, with 40 brokers and three workers per site, the full load, a cut of 180 s and a killed worker. The builds also differ in the record path. Times are in seconds.

| Changes | Recovery | Age at the link's return and in the backlog | Age / `/ready` after North's return | Transactions abandoned as stalled |
|---|---|---|---|---|
| None | 186 | **19; up to 22** | **55** / 165 | |
| 1, 2 | 67 | **24; up to 14** | **32** / 34 | 206 |
| All | 58 | **About 10**; up to 8.5 | **33** / 36 | 20 |

**North's return is limited by the position thread, not by the brokers.** Each new worker loads about 100,000 positions in a cold JVM. In the last run, from when the brokers listened:

| Seconds | State |
|---|---|
| 0 to 18 | The shards load and replay; half of the 50 run after 11 s |
| 9 to 24 | One tick over a worker's shards takes up to 7.4 s. A site completes 2 to 16 transactions per second, and even their reading step takes 0.14 to 0.5 s. |
| 24 to 33 | The ticks fall below 1 s, and the site commits up to 7,000 groups per second |

Not tried: several position threads per worker, which the idle cores would allow, and not planning, seeding and exporting every loaded position before the first import.

## What stands in the way

| Target | Obstacle | Measurement |
|---|---|---|
| 5 s after a site's return, few brokers | The marker queue of the one broker that leads everything | With enough connections, 7 to 16 transactions per second and 3 s per marker. With followers that fetch every 100 ms (`replica.fetch.min.bytes` and `replica.fetch.wait.max.ms`), 1,000 groups reached 34.1, 34.1 and 31.0 s, and markers took 7.5 s after change 1. |
| The same, any size | The start: membership, the state's claim, and one abort marker per open transaction | At scale 0.1 the shards ran 5 s after the brokers answered, and the first transaction ended after 7 s |
| 10 s at first commits | CPU: a worker takes 100,000 new positions on one thread, in code that is not compiled yet | At the full load the machine was saturated for 15 s, and a site completed 20 transactions per second |
| 5 s in a backlog | The takeover, which loads, plans, seeds and exports every position on that thread; then 2.5 s of waiting plus a transaction | The shards of a killed worker ran after 1.4 to 6.4 s on separate machines. Commits then took 40 to 50 ms each on one machine. |
| 5 µs per position | No part dominates | In a backlog on separate machines: stored state 16%, broker I/O 15%, reading 13%, planning 12%, lookups 10%. The steady cost, 17 to 30 µs, is unchanged. |
| P1 at first commits | Not traced, and there is no control without workers | A write took 10.3 s while the workers' requests to that broker took 0.1 to 0.2 s. The load's producer has one request in flight, so it may have queued there. |

The fences of new topics, one transaction per sink shard, are unchanged: first copies lagged by up to 16 s on separate machines.

## Wrong guesses

- **Stuck shards.** Ages that rose by 1 s per second for over a minute looked like a position that waits for something. The checker saw 8 to 22 s then; the rest was cause 2.
- **Concurrent `EndTxn` requests share a marker request.** With up to 24 connections and R of about 0.13 s, a site still completed 5 to 7 transactions per second. Kafka's sender wakes for each one.
- **The optimizing compiler is the cost of first commits.** With only the C1 compiler, the position threads took 34 instead of 33 CPU seconds on five saturated cores; the compiler's fell from 17 to 4.
  The profile was flat, with no method above 1.6%. Counting events found causes 3 to 5, which the profile could not show.
- **A stalled transaction may wait for its replacement indefinitely.** In seed 305 of `HistorySimulation` it outlasted a failover, and committed offsets of a tail that the origin had lost meanwhile.
  It now ends after 1.5 s. A transaction whose *commits* wait for a failover has always been kept, and by reading has the same window; no seed has shown that.
- **Changes 3 and 4 would show on five cores.** CPU time fell only from 32 to 30 s there, and the ages did not change, because the cold brokers' markers took 1 to 3 s.

## Not built

| Option | Reason |
|---|---|
| One transaction for several shards | The only way below 50 R. `AddOffsetsToTxn` takes one R per shard, so four shards need about 13 R per round. But each claim would list other shards' producer IDs, of which it keeps 48, and one shard's abort aborts all: 15 to 19 shards aborted within one second after a return. With 40 brokers it gains nothing. |
| A strict limit on transactions in flight | At most a third less age in a marker queue, and twice the age where markers are slow without one |
| Storing only the groups that wait for the store | A tenth of the thread at first commits. Records would be up to 10 s ahead of the stored read offset, by which a successor detects a truncation. |
| `EndTxn` without waiting for the unclamped values | 20 to 80 ms of a transaction of about 1 s in a backlog |
