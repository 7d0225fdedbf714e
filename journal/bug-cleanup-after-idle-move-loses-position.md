# A deletion at the former site after an idle move leaves no position there

**Found by** an independent check of client histories, at 380dbae6 without faults, in 6 of 6 runs. a7e22d74 has it too.

**Symptom.** A group commits at Harbor and stops, joins at East without committing, and is deleted at Harbor. Harbor has no offset 18 s later.
`failover --to harbor` exits with 1 (`no position`), and `earliest` repeats everything; `latest` was not run. One commit at East prevents it.

**Cause.** A join marks the last active site, but `ActivityDetector.isOffsetInUse` also requires `hasOffsetOfLocalRun()`.
East therefore does not adopt the offset that Harbor retires.

**Fix.** The last active site also adopts an exact translation without a local commit, unless an offset of the group was removed there.

**Test.** `GroupDeletionTest.deletionAtTheFormerSiteAfterAnIdleMoveKeepsThePosition` failed before. The history passes on real brokers, and 5,000 simulation seeds have the same failure counts.
