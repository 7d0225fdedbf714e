# A worker that outlived its cluster revoked the cluster's ACLs

**Found by** an independent test of ecf35cde, which covered only workers that start after the rebuild.

**Symptom.** North's cluster returned empty while its worker ran. The other sites deleted North's ACLs, and a denied principal read 100 of 100 records of a copy.

**Cause.** The empty list was exported with the former catalog ID until `TopicLossDetector` ended the worker.

**Fix.** A list counts only if the catalog topic still has that ID afterwards. Otherwise the ACLs are unreadable: none is exported, imported or revoked.

**Test.** `TopicReconciliationIT.stopsWhenTheCatalogIsLost`

**Cost.** With `sync-acls`, one topic description per cycle.
