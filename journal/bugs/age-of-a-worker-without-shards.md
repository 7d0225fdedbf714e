# A worker without position shards reported a checkpoint age

**Found by** two independent models' tests of the metrics.

**Symptom.** A worker without shards reported an age near 0 for a dark site, which silenced `SiteMirrorSiteDark`. A worker that started before its brokers reported its uptime, and so did one whose stored progress was deleted.

**Cause.** The age is the maximum over the owned shards, which started at 0, and without an assignment at the start of the worker.

**Fix.** `ProgressTracker` makes the age unknown without an assignment, or until the first import of a shard that has no stored time. It reports none for a worker without shards. The metric is NaN in both cases. The alert fires unless some worker has an age of at most 30 s, so it also fires if no worker knows one.

**Test.** `TakeoverStatusTest.ageIsUnknownWithoutAnAssignment`, `ageIsUnknownUntilTheFirstImportIfNoTimeIsStored` and `workerWithoutPositionShardsReportsNoAgeOfItsOwn`; `MetricsPageTest`; `monitoring/alerts-test.yaml`. The fixture of `MissingCopyStatusTest` had taken its current positions from the worker without shards, and now takes them from the shard's owner.
