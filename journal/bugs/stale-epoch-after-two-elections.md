# Two quick elections hold the position of a client that keeps its first leader epoch

Open. **Found by** position seed 727, whose scenario changed when every commit got a lookup of the log start. Scenarios and broker latencies share one random sequence.

**Symptom.** A client commits leader epoch 1 for good, as Sarama does. Its partition has clean elections at 35 s and 39 s, with no record in between. Its later commits convert to the end of epoch 1,
so other sites stay 22 records behind, while the checkpoint age is low. `failover` reports `inexact`, and exits with 1.

**Cause.** `CommitEpochCheck` takes an election for clean only if the next epoch had a leader. The log forgets epoch 2, which has no record, and the worker's metadata went from epoch 1 to 3.

**Not fixed.** A partition that loses all replicas' unflushed records has the same epochs and log, and a consumer of its lost tail the same commit. Believing the commit would skip the replacement there. The position advances after 5 minutes.

**Test.** `StaleEpochRestartTest.positionKeepsAdvancingAfterTwoElectionsBetweenTwoSamples` is expected to fail. Seed 727 no longer has this history.
