# A translation replaced the offset of a live member

**Found by** the position simulation, in 12 of 100,000 seeds.

**Cause.** A coordinator's failover while the shard has no owner looks like a site's restart, so the members were presumed dead. Any late checkpoint then replaced an idle partition's offset.

**Fix.** They are presumed dead only if a new run has begun at another site, or one continues the local run. An independent review found that this protected a member that died before its first commit, so any advance
also counts while the group has no commit at the site (`memberThatDiedBeforeItsFirstCommitDoesNotBlockAReturningSite`).

**Test.** `CommitClassificationTest.coordinatorFailoverWithoutWorkersReplacesNoOffsetOfAMember`

**What remains.** A group that runs at two sites at once during such a failover, and a live member whose group has not committed at its site yet. The log cannot tell that member
from one that died before its first commit. It gets the group's furthest commit, so it skips nothing. `OpenPositionBugsTest` has that history.
Dead members of a group that has not moved protect their offsets until their session expires.
