# Shards follow a worker's CPU

This rule was in 0.3.0. [A probe](worker-delay-probe.md) has replaced it.

## Problem

In two of four runs on separate machines, one worker's host withheld over 40% of its CPU. That worker kept a third of the shards, finished the backlog last,
and held checkpoints for 152 s after its site's return, against 42 s at its peers.

## The signal

Each machine of those runs had sampled its steal time and its threads' `schedstat` every second, so candidates could be compared on real data.

| Candidate | Verdict |
|---|---|
| Checkpoint age or lag | Also high on normal machines, whenever one broker is slow |
| Utilization of the busiest thread | Near 100% at every worker in a backlog or a return. It also hardly falls with the share, because batches shrink, so a controller would shed until its floor. |
| Records per CPU second | Depends on the batch size, and so on the share itself |
| Steal time alone | Misses CPU quotas and other processes on the machine |
| **CPU availability:** run time ÷ (run time + run-queue wait + steal) | 20 to 30% at the slow workers, and 55 to 85% at the others, in steady state, backlog and return |

It does not see a processor that is merely slower, and needs Linux's `/proc`. Without a measurement a worker keeps a full share.

## The rule

A worker sends its availability in its heartbeats, and compares it with the lower median of the three peers that it observes. Its *weight* is member metadata, so the assignment stays a pure function.
A leader of `023d4171` ignores the weight, and the worker then does not ask again until the weight changes.

| Step | Condition |
|---|---|
| The weight falls to the ratio, at least 25% | For 14 s, the ratio was below 0.5 times the weight, and at least one thread was waiting on average |
| It rises to the lowest ratio ÷ 0.8 | For 60 s, that was 25 points more than the weight, or 100%. Each rise doubles this delay, up to 16 minutes. |

Peers that are earlier in their [warm-up](gradual-handover.md) are no reference, and the JIT compiler's threads do not count. The leadership never moves, because that costs 2.5 s of leases.

## Replay

The production class was fed the samples of the four runs: nine workers for 80 minutes, on hosts of which a third were disturbed. The replay does not include the effect of a move on the samples.

| Window, delay, rises | Changes of a weight | The worker of the 152 s, after its restart |
|---|---|---|
| 10 s, 10 s, in steps of 25 points | 83 | 25% |
| 10 s, 16 s, at once | 42 | 39% |
| **6 s, 14 s, at once** | 46 | 41%, and 25% a minute later |
| 10 s, 24 s, at once | 36 | 33%, 10 s later than above |

The first also moved shards for a slowdown of 8 s, which its window stretched. Wrong guess: that small steps back are the safe choice. Steal comes in bursts, so a recovered
worker stayed below its share for minutes, and each step was a rebalance.

The replays had a threshold of 0.6. With 0.5 the chosen row has 35 changes, and with 0.45 it has 29, but leaves that worker at 53% during its backlog.

## Real processes

Three workers per site copied 1,000 records/s with 600 groups. One was then confined to a core beside a busy loop, which left it 3% of its runnable time. One run each, with the site's reported checkpoint age every 10 s:

| Weights | Age, in seconds |
|---|---|
| Ignored | 3.9, 14.3, 24.4, 33.8, 44.1, 54.1 |
| Applied | 4.0, **11.2**, 1.0, 0.9, 1.1, 1.0 |

So the delay of 14 s still misses P5 for a worker that is nearly stopped. A milder slowdown at a third of that load harmed neither build, and moved nothing.

## What a move costs

A run on 120 brokers, with a threshold of 0.6 and a quarter of the hosts disturbed, had 12 changes in 11 minutes. A move raised the new owners' reported age from 2 or 3 s to between 4 and 8 s.
Two moves during the backlog raised it to **11 and 14 s**, for ratios of 50% and 55%. The threshold is therefore 0.5. That run has no control without weights, and no worker was slow at the site's return.
