# A streams group was `ready`, but could not start

**Found by** an independent test of clients.

**Symptom.** A `group.protocol=streams` application of `orders` moved to East with its producers. Its failback exited with 0, and it then failed with "Topology updates are not supported yet".

**Cause.** North's brokers keep the empty group's topology, which lacks `east.orders`. The verdict checked only the source's subscription.

**Fix.** An origin with commits that the target's topology lacks gives `would skip`. The command advises one start with the classic protocol, which replaces the group but keeps its offsets.
Advising a deletion of the group was rejected, because that removes them.

**Test.** `FailoverEvidenceTest.storedStreamsTopologyAtTheTargetMustCoverAllOrigins`. On a testbed, the classic start processed 100 of 100 records, and the streams protocol then worked with the longer list.

**Cost.** The extra start remains, because the limit is Kafka's.
