# Columns

## Problem

[Split frames](frame-splitting.md) took 8.4 ns per byte to encode where zstd level 1 takes 3.0, on one thread per connection. A sender that was short of CPU time,
or waited for fetches, fell back to a ratio of 3.9. On public JSON, splitting gained little, and on binary formats nothing.

## Design

A record is a path through a graph: a node is a column, and an edge is the literal between two values. The decoder only follows edges, and knows neither JSON nor Protobuf.
Any division decodes to the same bytes, so the tokenizers validate nothing, and whatever exceeds a limit of the graph stays one undivided value.
A column gets a dictionary if a quarter of its values repeat. Values of one width lose their constant characters, and their hexadecimal digits are packed.
The result goes through the existing zstd frames, with a block per stream. Each payload is an independent job.

## Ratios

Payloads of about 1.2 MB, made of 300 KB blocks from 30 partitions, with every round trip compared. Rows are geometric means, and *before* is the better of level 8 with and without split frames.

The *tuning* sets are GitHub events, flights and a Hadoop log (`apache/pinot`), Wikipedia edits (`apache/druid`), an nginx log (`elastic/examples`) and a Zeek DNS log
(`brimdata/zed-sample-data`). Six *held-out* sets from the same repositories were first compressed after the last change of the format. Avro and Protobuf are converted from the JSON with inferred schemas.

| Data | Rows, level 1 | Before | Columns, level 1 | Level 3 | Level 7 |
|---|---|---|---|---|---|
| Benchmark events; their entropy allows about 6.2 | 3.90 | 5.48 | **5.90** | 5.88 | 5.92 |
| JSON, tuning | 9.35 | 12.33 | 16.32 | 16.80 | 18.04 |
| JSON, held out | 9.51 | 11.94 | 15.23 | 15.03 | 15.45 |
| Protobuf, tuning | 5.14 | 6.45 | 8.69 | 9.11 | 9.82 |
| Protobuf, held out | 4.11 | 4.99 | 6.58 | 6.70 | 6.83 |
| Avro, tuning | 4.91 | 6.05 | 5.35 | 6.02 | 6.71 |
| Avro, held out | 3.65 | 4.45 | 4.12 | 4.54 | 4.84 |
| Four text logs of `logpai/loghub`, 300 KB each | 7.36 | 8.58 | 8.76 | 8.73 | 10.02 |
| Random bytes | 1.00 | 1.00 | 1.00 | 1.00 | 1.00 |
| The six tuning sets of JSON, mixed | 8.19 | 10.23 | 12.02 | 12.31 | 13.02 |

Columns lose in three of the measured cases. The split encoder was deleted all the same: its best mode cost three times as much, and each sample would need both transforms.

| Loss | Before | Best level now |
|---|---|---|
| Held-out nginx Plus status: 500 records of 5.5 KB with hundreds of counters | 41.4 | 35.4 |
| Held-out reviews, mostly arrays of floats | 2.97 | 2.88 |
| Mixed JSON in payloads of 128 KB with blocks of 2 KB; the benchmark's events likewise | 8.22; 5.40 | 7.17; 5.39 |

A payload below 128 KiB is now always sent as rows at level 1, where a limited link could split it before. Such a link makes payloads grow.

## Each change by itself

Level 1. Each row is on top of the previous one.

| Change | Benchmark, 1.2 MB / 350 KB | Tuning JSON and benchmark, 1.2 MB |
|---|---|---|
| Rows | 3.90 / 3.89 | 8.25 |
| Columns, dictionaries, fixed widths with packed runs of digits | 5.62 / 5.34 | 13.37 |
| A block of its own from 1,024 instead of 256 bytes | 5.62 / 5.44 | 13.43 |
| No padding between runs, slow positions in a stream of their own, and dictionaries up to 75% distinct values (by itself +0.3%) | 5.90 / 5.70 | 14.11 |

Columns for timestamps and keys alone, with undivided values, gain 1 to 14% on Avro and Protobuf. The Protobuf tokenizer then adds 4% on GitHub events and 140% on flights.

## Cost

Nanoseconds per byte on a shared Xeon with the workers' JVM options; the best of 6 to 30 passes. Identical runs differ by up to a third, so compare within a row.

| Data | Rows, level 1: encode, decode | Columns, level 1: transpose + zstd, zstd + join |
|---|---|---|
| Benchmark events | 2.5, 0.9 | 2.5 + 0.6, 0.2 + 1.0 |
| nginx JSON | 1.5, 0.7 | 2.0 + 0.4, 0.2 + 0.7 |
| Wikipedia JSON | 2.5, 1.0 | 2.1 + 1.1, 0.4 + 0.7 |
| Zeek DNS as Protobuf, 27 fields in 240 bytes | 2.6, 1.1 | 6.4 + 1.4, 0.7 + 2.1 |
| GitHub events as Avro | 2.3, 0.9 | 0.4 + 3.0, 1.2 + 0.2 |

Split frames with level 5 took 6.6 to 12 to encode. A cold JVM spends about 0.15 s more on its first ten payloads.

## Recovery

Trunk at c96977fe, with and without these commits and [those on arrays](batch-codec.md#batches-on-arrays), alternating.

| `bench recovery --outage 60s` | Without | With |
|---|---|---|
| Full load on 32 vCPUs, three workers per site, one killed: recovery, s | 24.4, 17.5, 17.0 | 16.7, 18.9, 18.1 |
| Budget used | 51%, 62%, 65% | 52%, 48%, 49% |
| Workers' vCPUs | 11.4, 12.5, 12.2 | 11.7, 12.0, 11.6 |
| Largest RSS, MB | 1,435, 1,485, 1,378 | 1,307, 1,270, 1,220 |
| Maximum checkpoint age, s; every run violated P5, and the first also P1 | 13.5, 10.0, 13.6 | 11.6, 13.6, 11.9 |
| 5% of the load and budget on four cores: recovery, s | 11.5, 12.8, 10.6 | 15.2, 9.7, 10.5 |
| Ratio on the link | 5.1-5.4 | 5.8-5.9 |

The hosts of the first run without and the second with columns were contended. In the run of 15.2 s, the producers' local writes stalled for up to 75 s before the cut, which violated P1 and P5 and enlarged the backlog; the cause was not traced.

**The full load sends a fifth fewer bytes, and recovers no faster.** The link is half idle, so its bytes are not the limit. On separate machines, Harbor's senders waited for fetches 22-47% of the time,
and everything from fetched batch to produced batch, without sockets, took about a fifth of the workers' CPU time.

`bench drain --outage 25s --groups 30 --workers 1` gave 66 and 70 MB/s per core without the commits. The other four runs, including all three with them, exceeded my timeout of 110 s in their final check,
so **the drain has no figure, and may have become slower**. Its target of 200 allows 5 µs per record. In a profile on four Xeon cores, zstd level 1 alone took 4.6 µs, copies 2 and the link threads 1.6, and the JIT compiler a third of the total.

## Wrong guesses

- The number of pending jobs first fell whenever the connection was unwritable right after a job, which a large job also causes on a fast link. Senders then spent 39-60% instead of 24-44% of a small recovery in encoding.
  The former limit of three applies again, unless the sender mostly waits for the link. The runs above precede this change, and it has no measurement.
- I expected columns to halve the CPU time of level 1, because zstd gets a quarter of the bytes. The transposition costs 50 ns per field, and its profile is flat:
  tokenizing 24%, fixed widths 19%, dictionaries 11%, joining 23% and zstd 18%. The JVM's default inlining and trap limits changed little.
  Columns were therefore first used on every link (e7a494ad), and now only with a budget or while the link is the limit.
- The first minimum gain for columns was 4%. One sample of an incompressible topic outweighs the earlier ones, and switched them off for 128 MiB.
- The first packing padded each run of digits to a byte, which wasted one of 16 bytes of a UUID.

## Not built

| Option | Why |
|---|---|
| Larger jobs, or jobs of one topic | 2 MB instead of 1.2 gains 0.7% on the benchmark and 7% on JSON. Mixing topics with 32 KB instead of 300 KB blocks loses 9%. A job is also what live records wait behind, and a large part of a connection's credit. |
| Live payloads that overtake jobs | A current partition goes first in the next payload, so it waits for one job: 2 to 25 ms, or more for a sample. It then waits up to 80 ms in the link's queue anyway. Overtaking needs a second frame sequence, and would send live records as rows, which costs up to 5% of the budget. |
| Decoding on other threads | It takes a fifth of the sink's thread in a backlog on separate machines. |
| Avro by field | It needs the schema. |
