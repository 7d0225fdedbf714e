# A worker's slow clock lets its fence expire

Open; no fix was attempted. Found by reading the documents, and shown in the simulated cluster. Workers whose clocks are behind the brokers' by about `producer.id.expiration.ms`, a day by default,
take old timestamps for recent. The broker then expires the new owner's producer state, and accepts a former owner's [delayed batch](bug-delayed-batch-outlasts-fence.md).

The fence's marker has the broker's time, so the sink could judge timestamps by it. `LogBatch` does not carry that timestamp.
`OpenSinkBugsTest.rejectsADelayedBatchIfTheWorkersClocksAreTwoDaysBehind` is expected to fail.
