# Reading commits: tailing against polling

## Problem

A changed position must reach other sites within 2 s, for 20,000 groups, and idle groups must cost almost nothing.

## Options

| | Polling `OffsetFetch` | Tailing `__consumer_offsets` |
|---|---|---|
| Cost | In an initial probe, 0.8–0.9 s and 1.1–1.4 s of broker CPU per sweep of 200,000 positions, changed or not | Proportional to commits; not measured by itself |
| Tells translations from commits | No | By producer ID |
| Sees a rewind that is followed by progress | Not within one sweep | Yes |
| Sees an `assign()` consumer that commits an unchanged offset | No | Yes |
| Orders a joining member against a translation | No | By log offset |
| Depends on | Public API | Read access to the topic, and its record schemas |

One sweep per second would take more than a broker core and half of the age target, and ten times the load would not
fit at all. Tailing was chosen. The schemas' classes are in the broker's jars, so `GroupRecordDecoder` reads the leading
fields of eight record types itself. Its tests encode the records with the broker's classes or read them from a broker.

The tail reads uncommitted and resolves transactions itself. With `read_committed`, one application's open transaction
would stall every group of the partition.

## Takeover

A warm standby would double the reads and the memory, and would still need a cold path when a whole site restarts.
Instead each transaction stores the changed state and the offset up to which it reflects the log. A new owner reads
that compacted state and the commits since. It rereads the whole partition only at the first start, after a truncation,
or after 12 hours without a worker, when tombstones may have been compacted away.
