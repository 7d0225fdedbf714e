# Garbage collection and heap size

## Problem

In a backlog the sink holds up to 80 MiB of records and their encoded batches. With five objects per record and a 640 MB heap, workers on
separate machines spent 25% of their time in pauses. Positions keep another 190 to 270 MB.

## Options

Single runs at the full load, on different hosts and commits.

| Option | Outcome |
|---|---|
| G1, 640 MB | RSS 1.2 GB; collection took 2.2 to 2.6 vCPUs over six workers in a recovery. The survivor of two workers ran out of memory. |
| Parallel collector, 640 MB | Median pause 12 ms at quarter load. At the full load, 471 MB stayed live, it collected continuously, and **the recovery never ended**. |
| Huge pages, 4 collector threads, no append interval | 43 instead of 44 µs per record. I had expected much more from huge pages. |
| **G1, 256 MB to 2 GB, 6 threads** | Collection takes 0.8 to 1.0 vCPU in a recovery. RSS is 0.9 to 1.1 GB steady and 1.8 to 2.2 GB in a backlog. |

The parallel collector's run coincided with a bug that multiplied the positions by 3.7, so it deserves another. The chosen option
misses the 1 GB target, because surviving a takeover comes first. A lower `GCTimeRatio`, to slow the heap's growth, was not tried.

Blocks are now one array and an index (4e07aa9), and 8 MiB regions keep fetch responses from being humongous. Neither gain was measured by itself.
