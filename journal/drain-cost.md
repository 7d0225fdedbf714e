# What a drain costs

## Problem

`bench drain` gave 47 to 58 MB/s per core against a target of 200, but in drains of only 2 s. The target allows 5 µs per record of 1 KB, for both workers together.

## Measurement

    bin/sitemirror bench drain --workers 1 --groups 30 --rate 4000 --partitions 400 --warm-up 10s --outage 120s

One run of `ab9eeb89` on four vCPUs, which also ran the brokers and the checker, with async-profiler at 4 ms. The workers had copied for over three minutes, including backlogs at their start.
They drained 1.95 million records in 15.6 s, at **59 MB/s per core**, with every promise held. A longer drain therefore changes nothing.

| Part | Share | µs per record |
|---|---|---|
| zstd level 1: compression, and decompression | 23%, 8% | 3.8, 1.4 |
| JIT compiler | 19% | 3.2 |
| Sink: parsing blocks, building batches, writing to the broker | 15% | 2.5 |
| Source: reading from the broker, parsing batches, writing blocks | 14% | 2.3 |
| Positions and offset syncs, whose timers run whatever the load | 9% | 1.5 |
| Link, with TLS | 6% | 1.1 |
| Copies into zstd's buffers | 2% | 0.4 |
| Collections and other threads | 4% | 0.7 |
| | | **16.9** |

## Decision

Nothing was changed. **zstd alone exceeds the target on this machine**, and outside it no method exceeds 4%. Without the compiler and the timers, which a drain of minutes would amortize, the figure would be about 80.

| Option | Estimate | Why not |
|---|---|---|
| No compression on a link without a budget | 88 MB/s per core | Four times the bytes on a link whose price is unknown; see [budget-use.md](budget-use.md#not-built) |
| Also batches that are forwarded without parsing | About 120 | Each record needs its origin header, and one-record batches must be merged for the target's brokers. |

The main job does not depend on it: at 400 Mbit/s, this cost is about 3 cores per direction, over eight workers.
