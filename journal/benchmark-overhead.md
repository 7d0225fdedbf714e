# The benchmark's own overhead

## Problem

Copy lag p99 at the full load was 0.4 to 1.6 s and nearly equal in all six flows, which suggested a common cause. The collection log of the
JVM with the load and the checker showed young pauses of 0.2 to 1.1 s, and full collections of up to 1.6 s. Its 75 consumers each
retain a fetch response between polls, and about 450 MB/s were promoted.

## Options

One run each at the full load.

| The checker's collector | Its vCPUs | Lag p99, ms |
|---|---|---|
| Parallel, 3 GB young generation | 1.6 | 360-1,200 |
| Parallel, 15 GB heap, larger survivor spaces | 2.7 | 1,250-1,650 |
| **Shenandoah, a cycle every 4 s** | 0.5-0.8 | 90-190 |

The larger heap was worse: on these virtual machines, touching fresh memory costs about 6 CPU seconds per GB. For the same reason,
the first run on a new machine is slower than later ones (18.6 s with P5 violated, against 15.1 s).

Topic names that end in an index gave ten partitions the same `TopicPartition.hashCode`. Searching those buckets took 9% of the load's
CPU and 2-4% of the brokers'. The names now have a suffix.

Both changes improve the figures without improving the product, so lag before and after commit 43bd54f is not comparable.
The three stock producers still take 1.8 vCPUs, because they scan all partitions on each wake-up.
