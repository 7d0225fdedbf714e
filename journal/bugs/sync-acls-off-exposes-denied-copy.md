# After `sync-acls` was turned off, an imported denial was deleted and the imported grant stayed

Fixed. **Found by** an independent test of access.

**Symptom.** An analyst lost its grant and then its denial at North. At East it then read 100 records that it could not read before, and both copies stopped.

**Cause.** `RevokedReaders` saw only the operator's grants. Without the setting, imported grants stay too.

**Fix.** It now sees those, and derives a denial. **Cost.** None.

**Test.** `CopyAdmissionIT.importedGrantThatIsNoLongerSynchronizedGetsADenial`.
