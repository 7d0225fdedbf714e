# When yielding helps

## Problem

With 40 brokers per site on separate machines, an outage of 181 s took 186 s to recover from, where the link allows about 41. Brokers and workers were half idle.
The backlog [yielded](backlog-admission.md) whenever one position shard was late, and single shards were late most of the time, because they waited for slow brokers.
On one machine, the same rule is what keeps the first import short. docs/data-lane.md has today's rule.

## Method

Temporary traces gave, five times per second, each connection's state and limit, each worker's lease, and its overloaded shards and queueing delay.

    bin/sitemirror bench recovery --outage 90s --workers 3 --kill-worker --group-ramp-up 15s --warm-up 25s --seed 4101

The link allows 13 s. Each row is one run on 32 vCPUs; *wait* is the time for which they waited for their host. Times are in seconds. **Every run violated P5**,
run 1 only before the outage. Runs 3 to 8 are `e7a494ad`, which has columns; runs 1 and 2 precede those and several changes to positions.

| Run | Rule | Longer intervals | First import ends | Recovery | Maximum age | Confirmed | Wait |
|---|---|---|---|---|---|---|---|
| 1 | Any shard is late | | 8-10 | 28.9 | 9.3 | 8.0 | 11 |
| 2 | Never yield | | Not in the backlog | 24.3 | 19.8 | 18.0 | 5 |
| 3 | Any shard is late; `d8e14ce0` to `05370904` reverted | | 6-8 | 30.3 | 11.4 | 8.8 | 64 |
| 4 | Half are late or one loads, and a delay of 10 ms (`05370904`) | | 10-12 | 23.9 | 12.2 | 10.8 | 100 |
| 5 | The same | Yes | 12-14 | 26.3 | 13.2 | 11.9 | 48 |
| 6 | The same with 25 ms | | 14-16 | 23.1 | 15.4 | 13.4 | 5 |
| 7 | The same with 25 ms | Yes | 12-14 | 19.5 | 15.2 | 13.5 | 39 |
| 8 | Never yield | Yes | 12-14 | 18.7 | 14.7 | 12.6 | 17 |

*Longer intervals* are append rounds of 60 ms, fetches every 10 ms per 50 partitions, and three quarters of the bytes for the largest backlog. They lost in one pair and
gained in the other, and were not kept. The queueing delay was below 1 ms during the outage, and 6 to 37 ms in a backlog.

**Wrong guess: that a backlog harms positions only through queues.** In runs 4 to 8 the position threads took 3.8 to 4.4 vCPUs during the import, against 3.6 and 2.8 in runs 1 and 3, and the import took up to twice
as long, even at a third of the budget. Presumably, a clamped position needs no commit until its copy advances. The backlog therefore yields for the first 8 s without evidence
of contention again. In runs 3 and 5, commits queued again late in the backlog, at 6 to 13 of a worker's 25 shards, whereas separate machines had at most 3. That is the reason for a quarter.
**This final rule follows from those traces, and has not run at the full load on one machine.** With 40 brokers per site and other changes, one run recovered in 58 s instead of 67, against a limit of 41. Short cuts and incompressible records were not measured again.

The limit rises faster with the time since its last decrease. With 25% per second, runs 1 and 3 waited for fetches for 6 to 8 s after one overload. That gain was not measured by itself.

## Hot partitions

The [largest backlog goes first](backlog-order.md), but a backlog's size was known only after its first fetch. At the full load most partitions need one fetch, so a hot partition's first turn could
come at the end. The end offset, which was looked up anyway, now gives the size. In `FlowControlTest` such a partition has 839 instead of 208 records when the others are two thirds done.
It was not isolated at the full load; the last 10% of the lagging partitions took 4 to 5 s in runs 1 to 3, and 3 to 4 s in the others.

## Where the link is idle

| | One machine, run 3: 17 of 30 s | 40 brokers, `e7a494ad`: 26 of 67 s |
|---|---|---|
| First import, with the takeover | 6 s | 11 s. From 11 s on, one loading shard kept a worker's signal on; it no longer does. |
| Later overload of positions, and the ramp after it | 6 s | None |
| Full backlog | 3 s. Senders to Harbor waited for credit for 20-50% of the time, and those at Harbor encoded for 50-70%. Processes took 26 to 28 of 32 vCPUs. | 4 s. A worker whose host stole its CPU limited the connections to it, and their leases moved late. |
| Tail | 2 s | 4 s for that worker's share, and 7 s in which a slow machine's live lag stayed above 1 s |

Reconnecting takes under 0.5 s. The killed worker was the leader, so a third of the outbound budget stayed unleased for about 2.5 s.

## What stands in the way

- **The first import.** A recovery of 28 s leaves no time for it, and running it beside the backlog violated P5 in six of six runs.
- **CPU on one machine.** Without any throttle, the link was 64% and 68% used (runs 2 and 8).
- **Credit.** 80 MiB last for about 0.5 s at the rate of one of two workers. More needs memory and a negotiated limit.
- **Slow workers keep their share of the shards.** Moving shards by measured rate was not built.
- **Incompressible records** cannot reach 1.15 times `recovery_limit_s`, by arithmetic: live traffic takes 264 of 400 Mbit/s, and headers and reserves take 8%, which leaves 104 instead of 136 Mbit/s, or 1.3 times.
