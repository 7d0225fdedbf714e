# Frame format and compression

## Problem

Under a budget, recovery time follows the compression ratio. Without one, zstd is most of the CPU. Figures are for the
testbed's 1 KB JSON events and zstd-jni 1.6.0-1. Ratios are deterministic. Speeds are single runs on a busy machine and
vary by a third.

## Level

The first version (commit 87c4544) climbed through levels 1, 3, 6 and 9 while the link was the limit. That guess was wrong:
every step was **worse** than level 1. Level 1 has a minimum match of 7 bytes and the others 5; setting 7 restores the gain.

| Parameters, 128 KB frames | Ratio | MB/s |
|---|---|---|
| Level -1 | 2.38 | 329 |
| **Level 1** | 3.83 | 335 |
| Level 1, 4 MiB window, hash log 17 | 3.76 | 151 |
| Level 3 | 3.55 | 129 |
| Level 6 | 3.61 | 43 |
| Level 9 | 3.71 | 25 |
| Level 9, minimum match 7 | 3.94 | 29 |
| **Level 8, minimum match 7, hash log 16, search log 3** (with packed metadata, +0.3%) | 3.96 | 51 |
| Level 16 | 4.19 | 2 |
| Level 19 | 4.30 | 1 |

The strong setting gains only 3% here. On other data, the 781 KB of JSON files in Kafka's repository, it gains 28% (9.97 to
12.77; plain level 9 gives 13.34 at less than half the speed). It is therefore kept, but may use only as much time as the
sender has waited for the link.

## Metadata

Offsets, timestamps and sizes took more bytes after compression than before it.

| Encoding, level 1 | Backlog | 16 one-record blocks per frame |
|---|---|---|
| No metadata (the bound) | 3.968 | 3.830 |
| One varint per field | 3.826 | 3.585 |
| Flags in the tag, value size as a difference | 3.836 | 3.603 |
| The same in 7-bit bytes | 3.853 | 3.627 |
| **The same in base-32 ASCII digits** | 3.892 | 3.667 |
| The same in base-16 digits | 3.884 | 3.666 |

I expected 2% from removing 3 of 7 bytes per record, and got 0.3 to 0.5%. The alphabet mattered more (1.5 to 1.8%),
presumably because each rare byte value takes space in zstd's 11-bit Huffman code.

## Frame size and context

| Records per frame (packed varints) | 1 | 4 | 16 | 50 |
|---|---|---|---|---|
| Frame bytes per payload byte | 0.335 | 0.295 | 0.278 | 0.273 |

One fetch response becomes one payload, so the fetch interval is the only linger.

Independent 128 KB frames cost 2.67 ns/B for both ends against 3.26 for the persistent stream, at a ratio of 3.81 against
3.89 (eight alternating runs). Using them for a backlog that the link does not limit would save 18% of zstd's CPU. That is
not implemented.

## Forwarding producers' batches

Stored bytes per payload byte, and microseconds to decompress a record. Recompressing gives 0.26.

| Records per batch | lz4 | snappy | gzip | zstd |
|---|---|---|---|---|
| 1 | 1.01, 1.1 | 1.05, 2.2 | 0.76, 15.5 | 0.78, 19.3 |
| 16 | 0.53, 1.3 | 0.53, 1.7 | 0.34, 6.7 | 0.31, 1.9 |
| 256 | 0.48, 0.8 | 0.50, 1.3 | 0.29, 5.1 | 0.28, 1.1 |

Forwarding sends more bytes in every case: 6% more for large zstd batches, where it would save about 4 µs per record. The
sink must decompress anyway to add its header. Forwarding was not built. One-record zstd and gzip batches are expensive
because Kafka creates a decompressor for each batch.

## The lane's cost

From a real broker through source and feed to a listener that discards, in one 640 MB JVM. It excludes TLS, sockets between
workers, the sink and garbage collection. Four runs each, at a load average above 100.

| Backlog | MB/s per core |
|---|---|
| 1 KB JSON, one-record batches, 300 partitions | 122 to 152 |
| 100 B JSON, one partition | 137 to 150 |
| 1 KB random, one-record batches, 300 partitions | 515 to 575 |
| 1 MB random | 723 to 829 |
| 16 MB random | 575 to 832 |

zstd alone bounds JSON at about 300 MB/s per core. For random records the largest cost is copying.

## Changes after profiling whole sites

| Change | Evidence |
|---|---|
| Restart the stream every 2 MiB, with a window of that size | The match finder for a wrapped buffer was 27% of the source's thread. Encoding fell from 3.20 to 2.79 ns/B on 32 KB frames, and the ratio from 3.989 to 3.985 (best of five, busy machine). |
| Hash log 13, 12 or 11: rejected | 8 to 12% faster for 0.4, 1.8 and 4.6% of the ratio |
| Suspend the strong level if it gains under 6% | Without it, sources used 1.1 instead of 2.4 vCPUs, and a recovery took 16.1 instead of 15.8 s (one run each; the JIT options also differed). |
| Send incompressible payloads raw on a limited link | zstd's match finder was 26% of the source's thread in a drain of random records. |
| Reuse a context for small zstd batches | Kafka's iterator costs 19 µs per one-record batch. The gain was not measured. |

## Live payloads find a cold cache

In steady state, zstd took about 4.2 µs per record against 1.8 in a loop. Overwriting 24 MB between two payloads reproduces that: the
hash table and the history that it points to are then loaded by random misses. Medians for 25 KB payloads:

| Hash log | ns/B, cold | Ratio, benchmark | Ratio, eight of nine public files | Ratio, gsoc-2018.json |
|---|---|---|---|---|
| 14 (level 1) | 10.7 | 3.899 | | 4.36 |
| **13** | 8.5 | 3.895 | Up to 3.5% lower | 3.40 |
| 12 (ff97ad3) | 6.9 | 3.850 | Up to 7.3% lower | 2.84 |

I committed 12 after trying three of the files; the one with long repetitions showed its cost. A limited link still selects its mode by samples.
