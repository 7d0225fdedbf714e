# The CPU time of an advance

## Problem

Since [every advance waits for a lookup of the log start](bugs/commit-at-log-start-skips.md), a source's position thread took 2.7 times as long for current groups as in 0.3.0.
On separate machines it was a worker's busiest thread, with 0.35 to 0.5 cores, and 0.3.0's was as busy there.

## Method

Three sites with one broker and one worker each shared seven vCPUs, from which the host withheld 15 to 30%. Groups without members commit ten positions each at one site. The workers of one testbed were replaced
with each build in turn, and measured for 20 s after 40 s. **Equal runs differ by up to a factor of two**, so the gain of a change is its share of a profile (async-profiler) of `008ca2e8`'s source, unless stated.

## Changes

| | Cause | Change | Gain by itself |
|---|---|---|---|
| 1 | An advance was converted when it was read, when its lookup began, and when that ended | It is converted once. A commit without a leader epoch also starts its other lookups early. | 8% at the read, and about half of 19% in the ticks |
| 2 | A lookup had to begin after the position's evaluation, so a partition's second group in one tick needed another | It must begin after the commit was read | One lookup per partition and tick; not timed |
| 3 | Each advance got a wait entry, was suspended and resumed, and its partition got a timer | Advances are listed for the next tick. Only those whose lookup takes longer wait. The timer had lost its purpose. | Suspending and resuming: 5.2% to 2.1% |
| 4 | Each export and each tick read the rows of all waiting positions | Only those of candidates for the oldest | 5.7% to 0.7% |
| 5 | Each translation looked up the history in a concurrent map, and its translator up to five times | Both are cached | 5.6 to 6.5% at the source and at both targets; no gain shown for the translator |
| 6 | An export copied the whole position and boxed its history ID | It reads only the checkpoints | At most 8% of the thread after 1 to 5; not timed by itself |

## Results

Microseconds of the position thread per committed position. The targets are the mean of two. The builds of the first table are in the order of their runs.

| 16,000 positions/s in 2,000 copies, lagging groups | Source | Each target |
|---|---|---|
| 1 to 6 | 14.3 | 10.5 |
| 0.3.0 | 39.2 | 11.4 |
| 1 to 6 | 18.2 | 8.7 |
| 0.3.0 | 34.4 | 11.2 |
| `008ca2e8` | 35.7 | 12.8 |

| 10,000 positions/s at the end of 1,500 growing origins | Source | Each target | All threads of three workers |
|---|---|---|---|
| 0.3.0, first and third run | 12.5, 26.2 | 13.7, 16.7 | 123, 174 |
| `a1b7240e`, second and fourth run | **20.0, 28.3** | 12.3, 14.9 | **135, 178** |

**For current groups, the source still costs more than in 0.3.0**, which made no lookup for them. The targets regain 3 to 4 µs of the 2 to 8. The last column also has other changes, and compilation.

## What remains

The profile is flat, and consists of cache misses. A lookup costs about 4.5 µs, from the translator to Kafka's request classes, and at Bixby's size nearly every commit has its own.
Starting it when the commit is read would save one visit of the row, about 4%, but would send requests per fetch response instead of per tick.

## Wrong guesses

- **The fixes raised a position from 350 to 450 bytes.** Only [the estimate](bugs/growing-groups-exhaust-heap.md) was corrected. Memory was not changed or measured here.
- **The first run after 1 to 5 showed little gain**, 12.4 against 14.8 s per 30 s. About a third of its commits had taken the general path, presumably because the load, with an interval of 5 s, paused beyond the activity timeout of 7 s.
  Later runs had 3 s. Each such commit had also requested a lookup in `GapFinder.isRaised`, which now tests for a lost tail first.
