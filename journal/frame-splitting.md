# Splitting frames

[Columns](columns.md) have replaced the encoder. The last commit that has it is a4c6e600.

## Problem

At zstd's ratio of 3.9, a recovery cannot be shorter than 0.20 of the outage plus reconnection, which leaves no margin to 0.22.
A benchmark record has about 165 bytes of entropy, and zstd spends 259 on it. Levels up to 19 gain 12% at most, because one Huffman
code serves all literals, and each identifier interrupts a match.

## Options

All variants replace the characters that vary between fields of one shape by placeholders, and move them to parts of their own.
Ratios are for 128 KiB frames. The other files are from `logpai/loghub` and `simdjson/simdjson-data`.

| Data | Level 1 | Split, digits bit-packed | **Split, all parts through zstd** | Level 8 | **Split and level 8** |
|---|---|---|---|---|---|
| Benchmark events | 3.90 | 5.27 | 5.24 | 4.02 | 5.46 |
| OpenStack log | 12.43 | 8.40 | 14.63 | 13.59 | 16.52 |
| HDFS log | 5.67 | 5.28 | 5.36 | 6.18 | 6.26 |
| canada.json | 3.52 | 2.78 | 3.89 | 4.10 | 4.27 |
| update-center.json | 4.19 | 4.54 | 4.47 | 4.81 | 5.06 |
| amazon_cellphones.ndjson | 5.25 | 5.20 | 5.17 | 6.01 | 6.18 |
| gsoc-2018.json | 4.35 | 4.37 | 4.33 | 4.98 | 4.97 |
| twitter.json | 12.33 | 11.78 | 11.82 | 14.79 | 14.64 |
| github_events.json | 6.27 | 5.67 | 5.84 | 7.09 | 6.84 |
| citm_catalog.json | 106.9 | 32.7 | 86.2 | 160.5 | 129.8 |

Bit packing was the first design, and looked best until it met real data: real identifiers repeat, and packing hides that from
zstd. Leaving the digits as text is less code, and zstd's Huffman code for a block of only digits is within 1% of packing.

**The benchmark gains more than any real file: 34%, against 18%, 11%, 7% and six losses.** Its identifiers are all unique. The sender
therefore encodes the same frame in all four modes and selects by size. Comparing the ratios of consecutive payloads, as before,
would compare different topics.

## Cost

| Nanoseconds per byte, busy machine | Encoding | Decoding |
|---|---|---|
| Level 1 | 2.7 | 0.9 |
| Split | 5.7 | 2.1 |
| Split and level 8 | 10.1 | 1.9 |
| Level 8 | 14.5 | 1.5 |

I expected splitting to cost nothing, because the skeleton compresses faster. It doubles the cost, so only a limited link uses it.

Writing the skeleton takes 1.75 ns/B with eight bytes per `long`. Simple byte loops for C2's vectorizer were tried: one loop ran at
over 9 ns/B, and the others together were no faster than the original.

## When the link is the limit

| Rule | Outcome at the full load |
|---|---|
| Blocked time accumulates, and only encoding spends it | Steady bursts switched it on: 0.4 vCPU for nothing. |
| Blocked for a third of all time | Never on, although 85-90% of the budget was used: pauses and credit waits counted against it. |
| **Blocked longer than idle, and a fifth as long as encoding** | On for about 70% of a recovery. |

## Gain

At a quarter of the load, where the link is the only limit, a 60 s outage takes 9.8-10.4 s instead of 13.3 s. At the full load
it gained nothing until the changes in [sender-pipeline.md](sender-pipeline.md).

## A level per part

Bytes per 1,000 bytes of benchmark text, and zstd's nanoseconds per byte of text:

| Part | Level 1 | Level 5, minimum match 7, search log 4 | Level 8 |
|---|---|---|---|
| Skeleton | 27.8, 0.5 | 19.7, 1.7 | 19.1, 4.4 |
| The other three | 162.5, 0.5 | 163.3, 2.9 | 163.3, 2.6 |

Only the skeleton gains, and zstd cannot change its level within a stream, so the other parts now have a second one. The ratio rises from 5.24
to 5.47, and on the nine public files by 4 to 31% over level 1 splitting. A hash log of 14 instead of 16 lost 35% on one of them.

| Encoder, each change on top of the previous | ns/B, three simultaneous runs on a busy machine |
|---|---|
| Before | 3.9, 4.8, 5.2 |
| Try the template that followed the previous field's | 3.6, 3.7, 3.8 |
| Copy whole runs of variables | 3.3, 4.2, 4.2: no measurable gain. Decoding took 1.3-1.9 instead of 1.7-2.3. |
| Level 5 for the skeleton | 5.7, 6.3, 7.9 |

Level 5 first replaced level 1 (a3f8160). That is wrong for a worker that barely fills its link, so it is now used only while the
sender waits for the link four times as long as it encodes.
