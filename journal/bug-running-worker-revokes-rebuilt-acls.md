# A worker that outlives its cluster revokes the cluster's ACLs

Open; no fix was attempted, and there is no test. **Found by** an independent test of ecf35cde, which covers only workers that start after the rebuild.

**Symptom.** North's cluster returns empty while its worker runs. The other sites delete North's ACLs, and a denied principal reads 100 of 100 records of a copy.

**Cause, from reading.** The empty list is exported with the former catalog ID until `TopicLossDetector` ends the worker.
