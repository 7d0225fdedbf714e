# Foreign records and markers in a copy

## Problem

Spring's dead-letter handler wrote one record to a copy, with the failed record's headers. The partition blocked until an operator acted.

## Continuing

The resume position already ignored foreign batches. Blocking had hidden four other dependencies:

| Dependency | Change |
|---|---|
| Any entry made a claim start again, so a busy producer starved it | Only the claimed producer's entries and other claims do |
| A predecessor with an unknown producer ID looked foreign. Continuing would have duplicated its records. | `DescribeProducers` and the offset syncs identify it |
| A copy that lost adopted records was blocked because the rest looked foreign | It has its own check, before any marker |
| Header searches, map recovery and the divergence search trusted every header | `CopiedBatchFilter` |

| Option for the filter | Outcome |
|---|---|
| A producer state without a marker is foreign | Not built. A backfill ID's state expires and returns without one. |
| Store every foreign range | Not built. It is unbounded. |
| Bind the header to its batch | Not built. It changes a public format, and does nothing for existing copies. |
| **A sink changes its producer ID only after a marker; otherwise the header must fit the offset map** | Exact for headers of another topic. [Limits](../docs/known-issues.md) has the remaining case. |

## Lookup by timestamp

`FileRecords.searchForTimestamp` takes the first batch whose timestamp is large enough, control batches included, and the broker
stamps a marker with its own clock. Omitting a new copy's first marker would help only until a takeover in a backlog. So no copy
that is fenced by markers can answer as its origin does. `SinkIT` shows the broker's answer. `reset-offsets` reads on from it.
A binary search would be faster, but timestamps need not ascend.
