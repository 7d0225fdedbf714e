# Membership and eviction

## Problem

Copying must resume within 3 s of a SIGKILL and 5 s of a SIGSTOP, and fencing takes part of that. A broker's minimum
session timeout is 6 s for classic groups and 45 s for KIP-848 groups. A second consensus system was ruled out, so the
group coordinator stays the authority and something faster has to tell it about failures.

## Each mechanism by itself

Seeded simulation of the production classes, with one mechanism disabled per row. Each cell is the median and the
maximum, in virtual milliseconds, until every worker knows the new assignment, including one at a site 45 ms away.
Three workers with one failure (200 seeds):

| Variant | Kill | Pause | Leave, then silence |
|---|---|---|---|
| All mechanisms | 210 / 400 | 2,280 / 2,540 | 70 / 80 |
| No direct heartbeats: session timeout only | 6,180 / 6,380 | 6,180 / 6,380 | 240 / 320 |
| A refused connection does not evict | 1,960 / 2,160 | 2,280 / 2,540 | 70 / 80 |
| Heartbeats do not announce a rebalance | 300 / 570 | 2,370 / 2,700 | 240 / 320 |
| One directory connection per site instead of two | 280 / 490 | 3,070 / 3,340 | 3,040 / 3,350 |

Fifty workers with five simultaneous failures (20 seeds):

| Variant | Kill | Pause | Leave, then silence |
|---|---|---|---|
| All mechanisms | 230 / 310 | 2,380 / 3,080 | 100 / 3,080 |
| No direct heartbeats | 6,140 / 6,220 | 6,140 / 6,220 | 310 / 2,980 |
| A refused connection does not evict | 1,980 / 2,060 | 2,380 / 3,080 | 100 / 3,080 |
| Heartbeats do not announce a rebalance | 360 / 440 | 2,390 / 3,000 | 310 / 2,980 |
| One directory connection | 240 / 420 | 3,050 / 3,280 | 3,000 / 3,230 |

The maxima near 3,080 ms match the transport's 3 s idle timeout, which applies when both workers that a remote worker
listens to go silent together. A third connection would make that rarer; it was not worth half as many connections again.

The third row exposed a mistake: 1,960 ms is less than the 2.5 s silence timeout. A peer without a connection was counted
as cut off from its brokers, which has a shorter timeout and gives the wrong reason in the log. That was fixed after
these runs.

Real processes (3 workers, 3 brokers, three runs each): SIGKILL 0.13–0.15 s, SIGTERM 0.02–0.03 s, SIGSTOP 2.18–2.42 s,
cut off from the brokers 2.77 s (one run).

## Avoiding false evictions

- Timeouts count the observer's own 250 ms ticks. A paused or starved observer does not tick, so it suspects nobody.
- An observer evicts an incarnation once, and again only after 3 s of healthy heartbeats. Otherwise two workers with a
  firewall between them would evict each other forever, since both can rejoin.
- "Cannot reach the coordinator" counts only while the observer itself can.

A broker with 9,000 idle partitions and three workers, pinned to two cores beside 32 busy loops for 40 s, had no
eviction and no rebalance. Pausing each of three brokers for 16 s caused none either.

## Decisions without a measurement

- **Static members**, with the advertised address as the instance ID. A restart then replaces the old member without any
  observer, and an eviction needs no member IDs. Wrong guess: that the replacement starts a rebalance because the
  metadata differs. The coordinator returns the old assignment instead, so the worker checks for its own incarnation and
  joins again. `BrokerGroupProtocolIT` pins this down.
- **A ring with three observers** has 150 connections at 50 workers; a full mesh has 2,450. A star around the leader would
  need a second mechanism for the leader's own failure.
- **No revocation round.** The new owner fences the old one, so a cooperative second rebalance would only add a stall.
- **Members send only their own shards.** Kafka stores all metadata and assignments in one record of at most 1 MB. Every
  member gets the whole assignment, which is already quadratic; sending it back would double that.
- **SyncGroup confirms an assignment.** A coordinator that is still loading answers every heartbeat with success.
- **Generations are not monotonic**: Kafka deletes an empty group. The directory therefore accepts a lower generation
  once nobody has confirmed the higher one for 2 s.

## A lost wake-up

Seed 7819 took 0.31 s instead of 0.29 s after a worker left. Both peers heard of the rebalance while a heartbeat was in flight,
which the coordinator had answered just before, so they waited for their next tick. Such a heartbeat is now repeated at once.
[scaling.md](scaling.md#false-evictions) has the false evictions of a wide site.

## A deleted group's generation

Seeds 6342 and 56590 converged 12.2 s and 12.1 s after the last fault, and 12 s is expected. In both, the group had been deleted,
and one worker waited 10 s for a lost JoinGroup response. It still announced the deleted group's higher generation. During the
rebalance that admitted it, no sender was confirmed, so the other site adopted that assignment again, and then treated the new one
as a regression, which takes 2 s.

| Option | Verdict |
|---|---|
| Repeat a JoinGroup request before its timeout | Not built. The pending request blocks its connection, and a first member that joins again restarts `group.initial.rebalance.delay.ms`. |
| Ignore unconfirmed assignments | Not built. A site would miss an assignment that a coordinator failover follows at once. |
| Accept a confirmed generation above the last confirmed one at once | Chosen |

The first guess was one of four commits since the last full pass. The defect was older; they only changed which seeds reach it.

## Shorter timeouts

The tables above had a silence timeout of 10 ticks and an isolation timeout of 8. Pauses at two sites add up in the checkpoint age, so
they are now 7 and 4. An isolation counts only once the observer has reached the coordinator for 8 ticks, because workers find a new
coordinator at different times. On real processes, the new assignment follows a SIGSTOP after 1.31–1.78 s (49 faults) and an isolation
after 1.61–2.13 s (23).

The cost would be false evictions. Workers log heartbeat gaps of 1 s or more; three demos at the full load, on saturated cores, logged none.
[fault-tests.md](fault-tests.md#third-set-of-failures-in-the-product) has three cases that used to wait for the session timeout.
