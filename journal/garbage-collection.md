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

## A heap that follows its live data

G1 grew the heap because of its pause time, and then filled it with promoted garbage: 200 to 300 MB were live. Single runs at the
full load; the first three shared a host that withheld 9 to 17 vCPUs.

| Option | RSS in a backlog, GB | Outcome |
|---|---|---|
| As above | 2.5 | Concurrent refinement took 0.3 to 0.5 vCPU. |
| `GCTimeRatio=3`, 192 MB young generation, no concurrent refinement | 1.6 | The survivor space overflowed, so 30 MB per collection were promoted. |
| Parallel collector, 256 MB young generation | 0.95 | Five full collections of up to 0.8 s: rejected. |
| `GCTimeRatio=1`, 320 MB young generation, up to half of it for survivors | 1.17 | One expansion added 208 MB. |
| Expansion in 3% steps; reused response and request buffers | 1.01-1.02 | The buffers were 2 of about 6 KB allocated per record. |
| The same with a young generation of 1 GB | 1.8 | 0.3 instead of 0.8 vCPU; recovery 11.6 instead of 13.6 s, while the host was about 10% faster. |
| **336 MB, a smaller mark stack, four compiler threads** | 0.96-0.99 | Three runs: median pause 20 ms, recovery 11.9-12.2 s. |

Positions also became smaller during this series. Encoding batches only when a connection is free (5d0733a) removed their second copy, but at
first kept three objects per queued record instead; 4bb6f39 removed those. Neither was measured by itself.

## Two cores

A two-core worker that took over half of a killed one's shards paused for 28% of the time. With `GCTimeRatio=1` its heap stayed near 900 MB for 560 MB of
live data, and six collector threads shared two cores. The ratio is now 6, and the thread count is the JVM's default except in the testbed.
The gain was not measured by itself. At the full load on one machine, RSS after a backlog was 1.01 and 1.06 GB against 0.97, with other changes.
