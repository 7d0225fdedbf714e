# `chaos` blamed the workers for its own producers' duplicates

**Found by** the independent test of the core. With `--timestamp-age 48h` and three brokers, the origins held 44 duplicates and the copies 88.
With a `producer.id.expiration.ms` of 7 days there were none. [Earlier runs](../chaos-with-old-timestamps.md) agree.

**Cause.** Brokers forget a non-transactional producer of old records and accept its retry. The checker expects each sequence number once in every log.

**Rejected on paper.** A longer expiration or a forced `--transactional` changes the workload, and the first removes the expiry of the workers' producers, which the run exists to test.
Ignoring an origin's duplicates would hide records that return to it.

**Fix.** For such a load only, a repeated record without an origin header at its origin is a retry. Each copy must have exactly the origin's retries, which is checked at the end of the run. Positions disregard them.
That alone still failed a real run, because the brokers also stored retries out of order. Such a producer now has one request in flight.

**Cost.** With such a load, `chaos` does not stop at the round of a duplicate. A retry that compaction removes before one of the readers has seen it would still be reported.

**Test.** `RecordPromisesTest.exactCopyOfAProducersRetryIsNoDuplicate` and the two tests after it.
