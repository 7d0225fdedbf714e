# A deletion at the former site after an idle move leaves no position there

**Open. Found by** an independent check of client histories, at 380dbae6 without faults, in 6 of 6 runs. a7e22d74 has it too.

**Symptom.** A group commits at Harbor and stops, joins at East without committing, and is deleted at Harbor. Harbor has no offset 18 s later.
`failover --to harbor` exits with 1 (`no position`), and `earliest` repeats everything; `latest` was not run. One commit at East prevents it.

**Cause.** A join marks the last active site, but `ActivityDetector.isOffsetInUse` also requires `hasOffsetOfLocalRun()`.
East therefore does not adopt the offset that Harbor retires.

**Failed attempt.** In 4fb847fa, the last active site also adopted a translation without a local commit. The history then passed on real brokers, but two resets of a Kafka Connect sink,
which work in a6ff76c, replayed nothing while the gate answered `ready`. The change was undone.

**Why no fix exists.** That reset sends the same requests in the same order: commits at one site, a member without commits at another, and a deletion at the first. It needs no position there, and the cleanup needs one.
A missing position is reported, and an undone reset is not. A group that still has members at its new site keeps its position.

**Tests.** `OpenSeedBugsTest.deletionAtTheFormerSiteAfterAnIdleMoveKeepsThePosition` is expected to fail. `GroupDeletionTest.deletionAtTheOnlyCommittingSiteIsFinalAfterAnIdleRunElsewhere` is its twin.

An independent review found that the attempt also missed a group which had run at a third site before. That history has the same twin.
