# Readiness of a returning site

## Problem

In the [30-minute run](scaling.md#the-30-minute-run), North's `/ready` returned 200 as soon as positions were imported, 27 s before its copies were current.
The returning groups resumed from clamped positions and repeated 15 million records.

## Options

Only the last was built.

| Signal | Outcome |
|---|---|
| No clamped position | Flaps: under steady load, a checkpoint often arrives before the offset sync of its records. |
| `backlog_records` | A partition's end is known only once its first block arrives. In that run the figure rose for two minutes while the backlog shrank. |
| `lag_ms` below a limit | It starts at zero in a new worker, which is the case of a returning site. One blocked partition would hold it up forever. |
| **A state per partition** | A partition lags until its origin has confirmed that it is complete. Two thresholds keep it from flapping. |

- Subscribing again used to reset a partition's lag, because a subscription reports its own start until the first confirmation. The sink now ignores that value.
- Clamped positions follow a copy with a delay, and a partition's whole backlog can arrive in its last second. Readiness therefore also waits until
  the translator has passed the time at which the last copy caught up.
- The sink's "blocked" flag cannot decide what to leave out. It misses partitions that are unreadable at the origin, and a slow fence on a
  cold broker sets it. The rule is 30 s without progress of any lagging partition. A stalled majority is never left out, because the site is then unusable.
- A partition that joined current ones first had 3 s of grace, so that a handover did not change the answer. The independent check paused the owner of a blocked copy, and got a 200
  for those 3 s in three of three takeovers. The answer is now 503 while a lag is unknown, but without the wait for clamped positions afterwards.
- The repeated check still got a 200 for one poll in four of six evictions: the list of workers was current, but each sink's status was up to 0.5 s old, so nobody reported the
  evicted worker's copies. A status from before the current assignment no longer counts as ready.
- A dark site used to keep `/ready` at 503 unless the caller named it. It is now left out after the same 30 s. A cut link looks the same, so a site that returns
  without its link becomes ready with old positions. That has the consequences of an unplanned move; never becoming ready would keep the last running site idle.
- Those two exclusions were later [made opt-in](bugs/ready-with-stalled-partitions.md) for stalled partitions and for a site that reaches no other.

## Measurements

    bin/sitemirror demo --scale 0.02 --payload random --outage 5s --step-interval 20s --seed N

Alternating runs on six shared vCPUs. Incompressible records make North's backlog last about two minutes. 134 groups returned, and none skipped a record.

| Seed | 1 | 2 | 3 |
|---|---|---|---|
| Repeats before (`a75b476`) | 100,882 | 102,462 | 109,603 |
| Repeats after | 6,347 | 3,631 | 3,685 |
| From North's restart to the 200, before / after, s | 25 / 104 | 24 / 121 | 27 / 154 |

The load moves its groups without stopping them, so the rest is what they processed after their last checkpoint; the unplanned moves of seeds 1 and 2 repeated
2,280 to 3,030. The first run of seed 3 with the change failed: the testbed waited a fixed two minutes for `/ready`, and the backlog was still shrinking.
It now waits while the backlog keeps halving (`12cee56`), and the table has the run after that. Wrong guess: that this timeout was ample.

[On separate machines](first-release-performance.md#a-third-of-bixby), a returning group repeated 45 records instead of 2,250; the two runs differ in size. `/ready` was
polled every second at each site. It changed only at the load's topic creation, at outages and at the end of their backlogs. A site was left out 41 s after it went dark:
10 s until its copies lag, plus the timeout.
