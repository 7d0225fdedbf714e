# Entropy of the benchmark payload

## Problem

Recovery time is `outage × (r/c) / (budget − r/c)`, so the payload's compression ratio `c` decides the headline figure.
At the `bixby` load a ratio of 4 gives 0.18 × outage, and a ratio of 10 gives 0.06 with no change to the product.
The payload must compress like parcel events and no better: about 4:1 in a stream and 1.5:1 for a record alone.

## Options

Ratios are for 4 MB of 1,000-byte records with zstd level 1.

| Payload | One frame | Each record alone |
|---|---|---|
| Enumerations, short numbers, one 16-digit trace ID, constant descriptive fields | 9.84 | 1.36 |
| Five UUIDs, a W3C `traceparent` and a SHA-256 in place of the constant fields | 3.77 | 1.44 |
| A 32-digit trace ID in place of `traceparent`, three more enumerations | 4.01 | 1.43 |
| **Nine more random digits** | **3.93** | **1.44** |

The chosen payload gives 3.29 in independent 16 KB frames and 3.86 in 250 KB frames. Values alone give 3.97, 3.65, 3.80 and
4.33 at levels 1, 3, 9 and 19. Generating one takes about 3 µs. `LoadGeneratorTest` fails if a ratio exceeds 4.0 or 1.5.

## Wrong guesses

- The first payload looked realistic and compressed 2.5 times too well. In a stream, field names and enumerations cost
  almost nothing; nearly all compressed bytes are identifiers.
- Adding random hexadecimal digits was expected to lower both ratios. It raised the single-record ratio, because Huffman
  coding halves them, whereas prose that occurs once barely shrinks.
- Levels 3 and 9 were expected to beat level 1. They are worse, probably because they encode short accidental matches in
  the digits. A conclusion about compression levels drawn from this payload therefore needs a check on other data.
