# The interceptor took an `assign()` consumer's start for a seek

Found by an independent test of clients: 1,500 to 1,932 repeats in 3 of 10 moves during a backlog. Workers cannot see such a consumer before its first commit, and advanced
the clamped offset after the consumer had fetched it. Its first record was then below the commit.

Accepting any offset since the clamp began would drop records after an ordinary seek. `PositionLookup` instead remembers the offsets that workers have replaced since the
consumer's creation, and a first poll resumes only at exactly one of those, while the commit is still a worker's.
Tests: `ProcessedRecordFilterTest.dropsFromAnOffsetThatAWorkerAdvancedAfterTheConsumerFetchedIt`, `PositionLookupTest`.

Cost: a first seek to exactly such an offset counts as resuming. If the consumer's clock is ahead of the workers' by more than its start takes, the records still repeat.
