# Restoring an origin deleted the denial on its copy

**Found by** an independent test of the operator's tools.

**Symptom.** North was restored from a backup that predated a topic and its denial. East kept the copy and deleted the denial, so a principal with a wildcard grant read 100 of 100 records.

**Cause.** An absence counted as a deletion unless the [catalog's ID](rebuilt-origin-revokes-denial.md) had changed, which a restore preserves.

**Fix.** Each change of a site's denials gets a random version, which the site stores in its catalog before it exports the list, with the earlier versions. An imported denial is deleted only by a list whose versions include the one that last had it.
A new version extends those in the brokers' log, because a worker that outlives the restore still has the lost ones in memory. A grant that the restore lost is revoked as before.

**Rejected.** Keeping a denial while its topic is absent, which misses a new denial on an old topic. A counter, which the restored site would reach again.

**Test.** `TopicReconciliationIT.keepsADenialThatARestoreOfItsOriginHasLost` and `storesAVersionForEachChangeOfTheDenials`

**Cost and limits.** One read of the catalog per change of the denials, and up to 8 KB per export. A denial also stays if its deletion is followed by 1,000 changes in one outage.
