# A restored origin ignored its later commits if its backup held a translation

**Found by** an independent test of the operator's tools.

**Symptom.** The group failed back after the backup and read 700 records, which it repeated after the restore. `failover` exited with 0.

**Cause.** The origin followed a returned position only if its offset was its own commit, although a replaced commit shows the backup's leader epoch just as well.

**Fix.** That condition is removed.

**Test.** `StateLossTest.restoredOriginWhoseBackupHasATranslationRegainsItsLaterCommit` failed before.
