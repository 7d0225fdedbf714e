# A deletion was undone where the group had run without committing

**Found by** an independent test of clients.

**Symptom.** A Connect sink moved to East, received no record, and was reset there. Its offsets returned, and it replayed nothing.

**Cause.** Only a commit made a site the one where the group last ran, and Connect commits only after a record.

**Fix.** The arrival of a group's first member counts too.

**Tests.** `FinalDeletionTest.deletionIsFinalWhereMembersRanWithoutCommitting` failed before. The test after it covers a trial beside a running group.

**Cost.** Deleting the group after an idle trial retires a group that is stopped elsewhere, as after a trial with commits. Its other offsets stay.
A deletion that is followed by a start at another site is [still not a reset there](reused-group-id.md).
The deletion of [single offsets](partition-reset-stays-local.md) is one.

A deletion at a site where the group did not last run is still undone. It leaves the same records as a cleanup at a former site, after which a failback would have no position.
`OpenSeedBugsTest.deletionAtTheTargetOfAMoveResetsTheGroup` is expected to fail.
