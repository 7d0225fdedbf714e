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
- A dark site used to keep `/ready` at 503 unless the caller named it. It is now left out after the same 30 s. A cut link looks the same, so a site that returns
  without its link becomes ready with old positions. That has the consequences of an unplanned move; never becoming ready would keep the last running site idle.
