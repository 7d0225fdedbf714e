# Checkpoint encoding

## Problem

Harbor receives the positions of two sites, about 33,000 changes per second, within 2 Mbit/s: 7.5 bytes per change,
including TLS and TCP. After an outage it needs the full state, 133,000 positions, within seconds.

## Options

One site's 6,667 groups of 10 partitions, with random group names, 300 topics, offsets up to 10^8 and advances of
25 ± 5. An update holds 133 groups (one worker's share of 200 ms); a snapshot message holds 3,000. Message bytes per
position, from one run of a throwaway program around `CheckpointEncoder`:

| Encoding | Snapshot | Update | Updates at 33,000/s |
|---|---|---|---|
| Self-contained rows | 106.6 | 106.6 | 28 Mbit/s |
| Self-contained rows, zstd level 1 | 8.5 | 9.4 | 2.5 Mbit/s |
| Per-connection tables, delta columns | 18.2 | 2.18 | 0.58 Mbit/s |
| **Tables, delta columns, zstd level 1** | **5.2** | **1.07** | **0.28 Mbit/s** |

Compression alone misses the target before any transport overhead. Tables alone meet it, but their snapshot is larger
than that of compressed rows, so both are used. The columns are packed Protobuf fields; there is no varint code of our own.
A commit whose metadata changes, as in Kafka Streams, sends a full row with table indexes. That case was not measured.

## Polling instead of pushing

The target polls, and the source queues positions, not values. One message is in flight, so a slow link delays updates
but never queues old ones. The poll's send time also gives checkpoint age without comparing two sites' clocks.

## Stored state

The plan was one topic for workers and clients. A client lookup would then read the active segment of a partition that
400 groups update every 5 s, up to 4 MiB, and 20,000 consumers would do so at once in a failover. The interceptor needs
only clamped positions, so those have their own topic with a fixed layout that any language can decode.
