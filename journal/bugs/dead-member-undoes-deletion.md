# A dead member at a former site undid a group's deletion

Fixed for a run that has committed. **Found by** an independent test of position fixes.

**Symptom.** A consumer was killed at East. The group ran at Harbor and was deleted there within East's session timeout. All sites got East's old offset, and a restart with `earliest` skipped the records before it.

**Cause.** A site whose members use an offset adopts it when its source is deleted. East still listed the dead member.

**Fix.** Members that have been silent since another site's run adopt nothing until they commit, or until their session timeout and 15 s have passed since the deletion.

**Failed attempt.** Waiting after every run broke `FinalDeletionTest.deletionAfterAnIdleTrialRunRetiresNoGroupThatRunsElsewhere`, in which a silent member is alive and the deleted run has committed nothing.
Heartbeats leave no record, so that history equals one with a dead member. It is still decided for the member: `deletionAfterARunWithoutCommitsRestoresNoOffset` is expected to fail.

**Wrong guess.** The first version took a commit of the last 7 s for a sign of life, even one that preceded the other site's run. An independent test found the deletion still undone then.

**Tests.** `DeadMemberDeletionTest`, whose three cases with an expiring member failed before.

**Cost.** If a trial run commits and is deleted beside a live member that does not commit, the trial's site has no offset for 60 s.
