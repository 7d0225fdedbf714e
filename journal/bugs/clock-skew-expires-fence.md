# A worker's slow clock let its fence expire

**Found by** reading the documents, and shown in the simulated cluster.

**Symptom.** With the workers' clocks two days behind, a former owner's [delayed batch](delayed-batch-outlasts-fence.md) was appended again.

**Cause.** The sink judged timestamps by its own clock, so it wrote old ones with the primary ID. The broker judges by its clock, and expired that producer's state with the fence.

**Fix.** Each marker has its broker's time. A worker adds the largest lead that it has seen to its own clock, before its first batch. A clock that is ahead only sends more batches through a backfill ID.

**Test.** `ExpirationTest.rejectsADelayedBatchIfTheWorkersClocksAreTwoDaysBehind`

**Cost and limits.** After a clock is corrected, the lead stays until the worker restarts. A step after the last marker is noticed only at the next one.
