# Copying blocks local writes on a saturated broker

Fixed in part. **Found by** a stock producer beside the benchmark load on separate machines.

**Symptom.** After a restart of all brokers, one of nine led a third of the partitions. A stock producer's writes there took up to 75 s. They took at most 2.8 s from 10 s after the workers had been stopped.
[A control](../local-writes.md#a-backlog) confirmed that, and showed the same beside one slow broker.

**Cause.** A write waits for a round of its followers' fetches, which lengthens with the number of partitions that have new records. A stock producer has one connection, which a broker serves one request at a time, so its write waits for up to six such rounds.
The workers limited only their bytes in flight, and that limit ends at two requests of 1 MB, which hold 2,000 small batches.

**Fix.** `BatchCountLimit` lowers the batches in flight to a leader while its requests take over 500 ms. The threshold is fixed, because a learned base latency would include the other workers' batches.
It cannot tell this latency from one that does not depend on the load, as on a paused broker. So it keeps at least 64 batches and an eighth of the waiting ones in flight.

**Cost.** On such a paused broker, a copy can lag by eight round trips instead of two, if a worker has over 64 copies there.

**What remains.** Beside a slow broker, the stock probe's slowest write fell from 3.3 and 7.8 s to 1.2 s. At a leader that is saturated without workers, writes still took up to 43 s. A much lower threshold stopped the copies from catching up, and did not help either.
On 40 brokers at twice the load, writes took [up to 104 s](../load-multiples.md#after-the-work-on-slow-machines) after a site's return. No test shows this rest, because its cause is in the broker's CPU time, which no simulation has.

**Tests.** `RequestPlannerTest.leaderThatIsSaturatedBySmallBatchesGetsNoLongQueue`, which was expected to fail before, and the two `batchLimit` tests beside it for the cost.
