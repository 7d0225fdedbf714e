# Columns

## Problem

[Split frames](frame-splitting.md) took 8.4 ns per byte to encode where zstd level 1 takes 3.0, on one thread per connection. A sender that was short of CPU time
therefore fell back to a ratio of 3.9. On public JSON, splitting gained little.

## Result

Ratios for payloads of 1 MB, made of blocks of 300 KB from 30 partitions.

| Data | Level 1 | Split, level 8 | Columns, level 1 | Columns, level 6 |
|---|---|---|---|---|
| Benchmark events | 3.90 | 5.48 | 5.62 | 5.64 |
| Six public JSON sets, mixed | 7.60 | 10.22 | 11.66 | 12.63 |
