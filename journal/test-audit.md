# Whether the tests can fail

## Problem

[guarantees.md](earlier-measurements.md#tests-by-failure) names a test for each kind of failure. A test that passes shows little unless
it fails without the mechanism that it is named for.

## Method

Each case of the exactly-once design and each known failure of other replicators was matched with a test. Then 24 mechanisms were removed,
one at a time, and the tests of their package were run: 19 in the sink and its batches, 2 in the source, and 3 in topic handling.
The tests of positions were only matched by name; their simulation has its own check for the removal of clamping.

## Results

Tests detected 16 removals. `TopicFaultsIT` asserts a seventeenth, the metric of lost offsets. The others:

| Removed | Consequence | Now detected by |
|---|---|---|
| All partitions are fenced before the producer ID changes | Duplicates | `FormerOwnerTest` |
| The log is read after a pause that outlasts the fence | Duplicates | `FormerOwnerTest` |
| An idle backfill ID looks for a successor | Duplicates | `FormerOwnerTest` |
| Recent backfill IDs are fenced if the tail is gone | Duplicates | `FormerOwnerTest` |
| A recreated origin topic ignores `start: latest` | Lost records | `SinkTaskTest` |
| A copy accepts future timestamps | A blocked partition | `TopicReconciliationIT` |
| Metadata requests create no topic | A recreated origin topic | `BrokerLogReaderIT` |

The sink's simulation reaches none of the first four in 1,000 seeds: its pauses last 5 s at most, and it has no retention.
Two known failures had no test in the build: positions after 30 minutes without the source's brokers, and a start with both other
sites dark. `PositionRecoveryTest` has both, and they passed at once.

## A defect behind two removals

The third and fourth removal stayed undetected with a test written for them. A partition that changed from the primary to the backfill ID kept
its sequence number, so the broker rejected the batch, and the shard started a new generation. No record was wrong, which is why no
simulation noticed, but one old timestamp fenced every partition of the shard again. The sequence now restarts.
