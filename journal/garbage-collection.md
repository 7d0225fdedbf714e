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

## 40 brokers

In the [30-minute run](scaling.md#the-30-minute-run), one of Harbor's workers went from 0.8 to 1.9 GB within 15 s of the link's return, and then stayed
near 2.0 GB. A worker that started in the middle of the same backlog stayed at 1.0 GB. So the backlog's size was not the cause.

A reader has two catch-up connections and one session per broker, and each could be receiving 3 MiB: 360 MiB at 40 brokers. Admission does not
bound that, because a reservation expires after 100 ms so that a dead broker delays nobody. Slow responses therefore admit more fetches, and
those that arrive at a full buffer are discarded. The pauses then make G1 grow the heap.

| Option | Outcome |
|---|---|
| Reservations that do not expire, or a limit on concurrent fetches | Not built: a frozen broker would hold them. |
| A bounded pool in Kafka's selector | Not built: it mutes all connections of the thread, including those of live partitions. |
| **A response limit of 12 MiB divided by the brokers** | At most 36 MiB at 40 brokers, and no change up to four. |

One pair of runs on the same machines. Harbor had 40 one-vCPU brokers and one two-core worker, for 6,000 records/s on 600 partitions per site and
a 120 s outage. The second build also had the [readiness](readiness.md) change.

| Harbor's worker | 3 MiB | 0.3 MiB |
|---|---|---|
| Largest heap | 816 MiB | 664 MiB |
| Peak RSS, with native memory tracking | 1,165 MiB | 1,017 MiB |
| Pauses in the first 22 s of the backlog | 3.0 s | 1.5 s |
| Time to send its backlog | 33 s | 22 s |

Late in the second backlog 151 MB were live. The rest of the RSS is the minimum heap of 640 MiB, 230 MiB that the JVM tracks outside it, and about 130 MiB that
it does not. Wrong guess: that connections were expensive. Their largest part, Kafka's table of API versions, took about 10 MB. A reproduction with 40 brokers on six
local cores failed, because those could not carry the load.
