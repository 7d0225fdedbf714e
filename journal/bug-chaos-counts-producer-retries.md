# `chaos` blames the workers for its own producers' duplicates

Open; no fix was attempted. **Found by** the independent test of the core. With `--timestamp-age 48h` and three brokers, the origins held 44 duplicates and the copies 88.
With a `producer.id.expiration.ms` of 7 days there were none. [Earlier runs](chaos-with-old-timestamps.md) agree.

**Cause.** Brokers forget a non-transactional producer of old records and accept its retry. The checker expects each sequence number once in every log.

**Rejected on paper.** A longer expiration or a forced `--transactional` changes the workload, and the first removes the expiry of the workers' producers, which the run exists to test.
Ignoring an origin's duplicates would hide records that return to it. The checker would have to compare each copy with the origin's actual log, also in its position index.

**Test.** `RecordPromisesTest.exactCopyOfAProducersRetryIsNoDuplicate` is expected to fail.
