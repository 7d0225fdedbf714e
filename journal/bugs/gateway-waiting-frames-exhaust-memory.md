# Many consumers of a backlog exhaust the direct memory

Fixed. **Found by** a model's review of what the budgets omit, and then shown with 2,500 connections that each fetched 1 MiB from a gateway with `-Xmx256m`. That corresponds to 20,000 connections with the default heap.

**Symptom.** `OutOfMemoryError: Cannot reserve 16777216 bytes of direct buffer memory`. Connections were closed, and the load had not finished three minutes later.

**Cause.** Five allocations were outside the budgets, or stayed in them.

| Path | Fix |
|---|---|
| A frame that waits for the budget retains its first read, whose buffer had adapted to 256 KiB. | A read has at most 16 KiB. The rest of a frame was already read into that frame. |
| The limit of connections did not depend on the heap. | It is at most one per 40 KiB. |
| Frames below 64 KiB were not counted. A producer holds five of them while its broker is slow. This was shown only in a test of the transport. | They count from 4 KiB, and may exceed the budget by half, so that large transfers delay no metadata. An unauthenticated client's do not count, because it could exhaust the budget. |
| A connection's state per partition had no bound, and stays after a rebalance. This was found by reading. | Each counts as 1 KiB of half the heap, and the connection that exceeds that is closed. |
| A failed allocation kept its reservation. This has no test. | It is released. |

The same load then read 4.9 GB without an error, and the process had 297 MB resident. An idle connection needs 5.2 KB of heap, and 450 bytes for each partition that it fetches. Each figure is from one run without TLS.

**Test.** `ClientConnectionTest.requestThatWaitsForTheBudgetHoldsOnlyASmallBuffer` and `smallRequestsWaitOnceTheyExceedTheBudgetByHalf`, `LimitsTest`, and `PartitionIsolationTest.connectionBeyondTheHeapForPartitionsIsClosedUntilAnotherHasEnded`.

**Cost.** A frame between 16 and 256 KiB needs a second read, and TLS needs one read per 16 KiB.
