# Copying blocks local writes on a saturated broker

Open. **Found by** a stock producer beside the benchmark load on separate machines.

**Symptom.** After a restart of all brokers, one of nine led a third of the partitions. A stock producer's writes there took up to 75 s. They took at most 2.8 s from 10 s after the workers had been stopped. [The runs](../slow-machines.md#local-writes) have the limits of that control.

**Cause,** inferred from the request latencies. A write waits for a round of its followers' fetches, which lengthens with the number of partitions that have new records. The workers' small batches for 2,500 copies made their own requests last 3 to 4.5 s.
A stock producer has one connection, which a broker serves one request at a time, so its queue then grows without a bound. The workers limit their bytes in flight, and that limit ends at two requests of 1 MB, which hold 2,000 such batches.

**No fix was tried.** A limit on batches must tell this latency from one that does not depend on the load, as on a paused broker, where it would stop the copies for no gain. The other workers' batches lengthen the same round.

**Test.** `RequestPlannerTest.leaderThatIsSaturatedBySmallBatchesGetsNoLongQueue`, expected to fail.
