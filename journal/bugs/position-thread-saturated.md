# A saturated position thread multiplies checkpoint age

Partly fixed. Found by `bench recovery --kill-worker`, as what remained of the misses [in a backlog](backlog-starves-checkpoints.md) and at
[mass first commits](import-limited-by-commit-rate.md). All runs had 32 vCPUs on shared hosts. Times are in seconds.

## Cause

The wrong guess was the takeover: its shards ran within 6 s, and the age stayed below 9 s. The peak came at the backlog's end.
The remaining worker's position thread then ran for 74% of the time, and was paused for 13%. A tick of its 50 shards took up to 0.8 s,
and each round trip waited for one: commits were read 2.8 s late and converted after 4.8 s, and translations were 15.2 s old.

At the first commits, that thread also runs uncompiled code and waits for a CPU for 30% of the time.

## Changes

| | Change | Cost |
|---|---|---|
| A | A tick runs in slices of 10 ms, with I/O between them | |
| B | A group that never committed here is not seeded at each remote commit, which took 6 to 8% of the thread | |
| C | Snapshots of clamped positions, 27%, are paced by their encoding time | Up to 3 instead of 0.5 s apart; a takeover while the source is dark can repeat that much more |
| D | The young generation grows with the heap | |
| E | After a tick of 250 ms, no transaction is postponed to the next one for lookups, a barrier or the gap | More groups need two requests |
| F | The translators of up to 10,000 partitions are created in advance; the first use looks up the log start again | Memory, and polls for unread partitions |
| G | The position and offset-sync threads run at nice -15 where that is permitted | One `renice` process each |

`SaturatedWorkerTest` failed without A. **B to G have no test that fails without them.**

## Traced runs

Single runs on several hosts, so a difference of 2 s shows nothing. A to D were not measured separately. Ages at the first commits are mostly from the status line, which samples every 5 s,
and so are lower bounds: one run showed 11.6 there and 14.3 in its verdict. F did not yet repeat the lookup.

| Build | First commits | Backlog | Recovery |
|---|---|---|---|
| fb9c3fa, `--outage 35s` | 16.2 | 19.1 | 97 |
| A to D, `--outage 35s` | 13.1, 15.0 | 9.2 | 86 |
| A to D, F | 11.2 | | |
| The same with two compiler threads; not kept | 10.8 | | |
| A to E | 10.1 | | |
| A to E with conversions between slices (4016496); removed, because a tick then took up to 5 s | 12.3, 14.3 | 8.0 | 140 |
| A to E with paced snapshots of first commits, which were not kept but are also in the rows below | 12.2 | | |
| With compiler threads at nice 8; not kept | 12.3 | | |
| With F | 9.7, 11.6 | | |
| With G | 10.5 | | |
| With F and G | 9.1 | | |

The JVM rejects a negative `JavaPriority10_To_OSPriority`. Not tried: several position threads per worker.

## Result

`bench recovery --kill-worker`, as root, in this order on one machine whose memory had been written once. Every other promise held.

| Commit | Seed | Oldest checkpoint | After the warm-up | Recovery |
|---|---|---|---|---|
| a6ff76c | 1111 | **24.8** | At least **21.2** | 47 |
| d77a8da | 1111 | 8.9 | 8.6 | 134 |
| d77a8da | 1112 | **11.4** | 9.0 | 151 |
| d77a8da | 1113 | **10.006** | **10.006** | 139 |

`OpenCheckpointAgeBugsTest` models both remaining misses. [Later changes](slow-transactions-multiply-age.md) have runs with three workers.
