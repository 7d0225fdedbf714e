# A throttled backlog grows for minutes

Fixed. A regression of the [backlog limit](backlog-starves-checkpoints.md), never released. Found by `bench recovery --kill-worker`, which did not finish in 520 s at 2280dee.

## Cause

The limit's floor follows the producers' rate, which `BacklogThrottle` derived from the change of `BacklogEstimator`'s total. That total changes only when a stream
is fetched. With a thousand lagging partitions and a limit of 1 MiB/s, a stream waits many minutes for its turn, so the writes were not seen and the floor stayed at its minimum.
The tests had two partitions, which were fetched constantly.

## Fix

`WriteMeter` measures writes by the growth of each partition's end offset, which it looks up every 5 s while the stream lags. That costs one batched lookup per broker and connection.

`BacklogThrottleTest.recoveryOfManySkewedPartitionsTakesAboutAsLongAsTheOutage` failed without it. It has 1,000 partitions, 5 MB/s, and positions that stay behind:

| Outage | Before | After |
|---|---|---|
| 120 s | The backlog had doubled after 180 s | Current after about 160 s |
| 600 s, run once | It grew for 360 s, and 400 s of it remained after 720 s | Current after about 640 s |

## Wrong guess

That the backlog's estimate, which divides a link's budget well enough, also has a usable derivative.
