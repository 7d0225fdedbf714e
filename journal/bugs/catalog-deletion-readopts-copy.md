# A deleted catalog broke an adopted copy

**Found by** an independent test of the operator's tools. After the deletion of `__sitemirror.catalog`, `verify` named 500 present records as missing.
Without `adopt-topics`, copying stopped with `topic_name_collision`.

**Cause.** Only the catalog stored the adopted prefix. A second adoption paired the current log end with MirrorMaker 2's old progress.

**Fix.** `CatalogBackup` keeps each adoption in `__sitemirror.adoptions` too, and a new catalog takes it from there. If both topics are deleted, `adopt-topics` is needed again,
and the prefix then ends before the workers' records, which `CopiedStartSearch` finds.

**Rejected.** Deriving everything from the log: a partition without a copied record does not show its origin offset, and MirrorMaker 2's progress may be deleted by then.

**Tests.** `TopicReconciliationIT.restoresAnAdoptionThatTheCatalogHasLost`, `MirrorMakerAdopterTest.secondAdoptionEndsBeforeTheWorkersRecords`, `BrokerTargetClusterIT.findsWhereWorkersHaveContinuedEachPartition`

**Cost.** One more internal topic at a site that has adopted a copy, which each leader reads once. An adoption reads the last 100 offsets of each partition.
