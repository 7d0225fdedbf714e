# A takeover in a backlog exhausts the heap

Fixed. Found by `bench recovery --kill-worker`, seeds 941 to 943, with the workers' metrics sampled every 2 s.

## How it showed

The heap of Harbor's remaining worker grew from 0.7 GB to its limit of 2 GB as the backlog was copied. a6ff76c reached 2.0 GB in all three runs, just as its recovery ended.
f15fa78 copies the same partitions later, with larger first batches. Its worker ended with `OutOfMemoryError` in two runs; in the third, checkpoints were 145 s old when the run was stopped.

## Cause

The first batch after a claim counts only once a `GapScan` has read it. `FencedLog` kept the finished scan as its cancellation handle, and the scan kept the batch's records.
Every partition that was taken over thus retained up to 1 MB until its next scan, which a busy partition needs only after a failure.
In a heap dump of a run with 600 partitions per site, this path held 86 of 184 MB. It probably also owned the 424 MB in [single-worker-recovery.md](../single-worker-recovery.md).

## Fix

`GapScan` drops the records when it completes. It costs nothing. `TakeoverMemoryTest` failed without it. No other path in that dump held appended records.
With the same three seeds, 9538749 recovered with a largest sampled heap of 0.9 GB.

## Wrong guesses

- That the run which did not finish at 2280dee was explained by [the throttle's floor](throttled-backlog-grows.md) alone.
- That slices retained whole fetch responses or payloads. Both are copied.
