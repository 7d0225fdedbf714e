# A deletion at the former site after an idle move leaves no position there

**Open. Found by** an independent check of client histories, at 380dbae6 without faults, in 6 of 6 runs.

**Symptom.** A group commits at Harbor and stops, joins at East without committing, and is deleted at Harbor. Harbor has no offset 18 s later.
`failover --to harbor` exits with 1 (`no position`), and `earliest` repeats everything; `latest` was not run. One commit at East prevents it.

**Probable cause**, from the code. A join marks the last active site, but `ActivityDetector.isOffsetInUse` also requires `hasOffsetOfLocalRun()`.
East therefore does not adopt the offset that Harbor retires.

**Attempts.** None.

**Test.** `OpenSeedBugsTest.deletionAtTheFormerSiteAfterAnIdleMoveKeepsThePosition` is expected to fail.
