# Senders that are interrupted

## Problem

On 120 brokers, an outage of 30 minutes took [522 s against a limit of 403 s](time-breakdown.md). The link carried 230 to 330 of 400 Mbit/s while all
senders had a backlog, and two senders then ran alone for 200 s. The causes below come from that run's packets per connection in 10 ms bins, its brokers' network counters, and the senders' logs.

| Observation | Cause |
|---|---|
| A sender at its lease has gaps of 20 to 50 ms several times per second, and only 20 ms follow as a burst. | The token bucket held 10 ms, plus an overdraft of 10 ms that had to be repaid. Every collection and withheld CPU slice lost its budget. |
| A worker whose host withheld 55% of its CPU sent 3 to 10 Mbit/s, and waited for the *link* for half of the time. It sent 150 to 220 once the others had finished. | A worker with unused tokens asked for 1.1 times its average use. An interrupted worker uses a fraction of any share, so its share fell geometrically. |
| Senders to Harbor waited for credit for 20 to 44% of the time. In the tail, all 40 brokers received at the same rate, and the slowest ones ended last. | A replicated write to a slow broker took 0.7 to 1 s. Two connections with 1 MB each limit a worker to about 2 MB/s per broker, which is what it needed. That broker's partitions then held the credit. |
| Two workers had one connection to Harbor instead of two, with twice the backlog. Harbor's connections to the slow worker ended last. | Credit was equal per connection, and a lease was equal per socket. |

The third cause is inferred: the run has no latencies per broker for records, only for positions.

## Changes, each by itself

`DisturbedSendersTest` runs the production leases and pacers for six senders with equal backlogs of 36 s in total, and live traffic of 18%. Cells are the recovery time over that of a link that
carries only records at the whole budget, for three to five seeds. Pauses and stalls have exponential durations, and each row adds to the one above.

| | Undisturbed | All pause for 10%, 30 ms each | And one for 50% | Pauses, and stalls of 200 ms: two for 40%, four for 10% | Pauses, and one sender limited to an equal share |
|---|---|---|---|---|---|
| `5029e5a0` | 1.02 | 1.10 | 1.17-1.20 | 1.59-1.84 | 1.10 |
| Catching up | 1.02 | 1.03 | 1.04-1.05 | 1.28-1.33 | 1.03 |
| A limit that follows the peak use, after 1 s instead of 0.4 s | 1.02 | 1.03 | 1.03 | 1.21-1.31 | 1.03 |

The stalls are harsher than real ones, which affect one connection, and become rarer at a lower rate.

| Other changes | Before | After |
|---|---|---|
| A queue reserves room instead of being charged again: use of the budget behind a path that stalls for 25 or 50 ms, five times per second | 93%, 88% | 95%, 92% |
| The same: worst second behind a path with random capacities and stalls, five seeds at 90 and 180 ms | **Up to 107%** | Up to 99.6% |
| A lease is divided by the connections' backlogs: four connections, of which the largest is limited to 45% of the budget | 20.8 s | 17.9 s |
| The same: longest wait of a fifth connection's live records | 91 ms | 33 ms |
| Credit is weighted by subscriptions, up to 3 to 1 | | Not measured |
| A bulk produce request has up to 4 MB if batches wait: batches of 300 KB per request | 3 | 13; no recovery was measured by itself |

### Catching up

The budget limits every second, not every 10 ms. A sender may therefore overdraw its bucket if each second that has begun can still repay that. The burst leaves the window a second later, so the
sender slows down just before and catches up again. That pattern repeats without a loss, and a new pause costs only where it meets the pattern.

[An earlier estimate](budget-use.md#not-built) gave this 2%, from collection pauses alone, and feared slow moves of leases. A lowered lease is now held only until the overdraft fits the new rate:
by arithmetic, 14 ms for 5%, and at most 150 ms. Without that wait, `staysWithinTheBudgetWhileSharesMove` finds a second at 105%.

| Option | Result |
|---|---|
| A peak of 2 instead of 1.5 times the lease | 1.02 instead of 1.05 with the slow host, before the second change. A stalled path would hold more than one second can absorb. |
| An overdraft of 100, 200 or 300 ms | Within the noise of the seeds. With 200 ms, a changed budget took longer than `LinkBudgetsTest` allows. |
| Holding only the repaying half of a lowered lease, while the new rate repays | A large decrease stopped the sender for up to 1 s. |
| Removing the limit as soon as a worker is saturated | The same gain as following the peak, but a backlog that cannot be sent wasted 20 to 30% of the budget. |
| Shares by the square of the backlog | No gain, and four scenarios of `LinkBudgetsTest` fell below 95 or 96%. |

**Wrong guess: that catching up was independent of the queue estimate.** Bytes that await their receipt look like a queue, so a burst was charged a second time, which caused the next
repayment and burst. That lost 1 to 8%. Receipts now come every 8 instead of 12 ms, a repayment does not end with a burst, and a constant delay is subtracted as a time instead of as bytes.
Subtracting the recent minimum of the queue as well, as before, allowed seconds at 102%.

## Real runs

`bench recovery --payload random --rate 3000 --partitions 60 --groups 30 --budget 200Mbit --workers 1 --warm-up 15s --outage 30s`, alternating, on four vCPUs that a full test run also used.
Every promise held. The backlog phase used more of the budget, but **the recovery was no shorter**; the runs are too short and too disturbed to show more.

| | `5029e5a0` | `267ba922` |
|---|---|---|
| Use in the backlog phase, both directions | 72-77%, 74-76% | 83-84%, 80-81% |
| Recovery / limit, s | 16.3 / 7.8, 15.9 / 7.6 | 16.0 / 7.6, 17.6 / 9.5 |
| Worst second | 96.9%, 96.7% | 95.5%, 96.3% |

**On 120 brokers, `7de20574` recovered from 180 s in 66 s, against a limit of about 42 s and the earlier 58 s.** The hosts were busier: two workers lost 47% of their CPU time. The worst second had 90%.
The link carried 310 to 340 Mbit/s from 14 to 27 s, and then less and less.

**Wrong guess: that following the peak use had ended the decline of a share.** Those two workers, and one of Harbor's, again fell to a smooth 2 to 40 Mbit/s while they waited for the link.
The likely cause is that long pauses and the room for late receipts leave over 5% of any lease unused, which counted as a lower demand. A worker whose flows wait for the lease for 70% of the time now counts as saturated too.
With one sender that pauses for half of the time, 150 ms each, and whose receipts are 300 ms late, the simulated ratio falls from 1.27-1.48 to 1.22-1.23. The simulation does not show a decline as deep as the real one,
so this explanation is not confirmed.

## What remains

- **Harbor's CPU time.** In that run, 3 to 4 threads of each surviving worker waited for a core, and collections took 0.4 to 0.55 cores. Senders to the slower one waited for credit for up to 57% of the time.
- **A foreign queue that stands for over a second and then empties at once** adds its content to that second, behind the queue: 101 to 108% for 30 to 100 ms before these changes, and 102 to 109% with an
  intermediate version. A sender cannot tell it from a longer route. What the workers send stays within the budget.
- **Jumbo frames.** Bytes are charged for an MTU of 1,500, which a proxy may hide. With the cluster's MTU of 60,000, a full lease in both directions is about 93% of the budget.
- **The first import.** Backlogs still [yield to it](backlog-contention.md), because running beside it violated P5 in six of six runs. It costs 2% of the recovery from 30 minutes.
- **A short cut is limited by the link.** The reproduction's cut of 5 s lasts 6.3 s, because its commands start a JVM. One run on four saturated cores recovered in 4.6 s: about 0.8 s to reconnect and start,
  and then 360 Mbit/s of TCP payload, with senders waiting for the link for 70% of the time. At that rate, 5 s would take 3.9 s by arithmetic.
