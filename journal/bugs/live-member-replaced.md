# A translation replaced the offset of a live member

**Found by** the position simulation, in 12 of 100,000 seeds.

**Cause.** A coordinator's failover while the shard has no owner looks like a site's restart, so the members were presumed dead. Any late checkpoint then replaced an idle partition's offset.

**Fix.** They are presumed dead only if a new run has begun at another site, or one continues the local run. An independent review found that this protected a member that died before its first commit, so any advance
also counts while the group has no commit at the site (`memberThatDiedBeforeItsFirstCommitDoesNotBlockAReturningSite`).

**Test.** `CommitClassificationTest.coordinatorFailoverWithoutWorkersReplacesNoOffsetOfAMember`

## A single broker's failure is no restart

11 of 100,000 seeds still failed at fbf51744. The five that were traced had a group that ran at two sites, or had not committed yet, during one coordinator's failover without a worker.

A site's restart gives every partition a new leader epoch. Each snapshot now stores the epoch of the state partition, and a successor that claims it in the same epoch presumes no restart.
Test: `CommitClassificationTest.failoverOfOnlyTheCoordinatorReplacesNoOffsetOfAMemberThatHasNotCommitted`. None of the 11 seeds replaces a member's offset now.

**Rejected on paper.** Waiting one commit interval for a sign of life adds 5 to 7 s to the checkpoint age after every real restart.

**What remains.** The leaders of both partitions change while the shard has no worker, and a member survives. The log cannot tell it from one that died.
It gets the group's furthest commit, so it skips nothing. `OpenPositionBugsTest` has that history.
Dead members of a group that has not moved protect their offsets until their session expires.

## The three seeds at fb9c3faa

| Seed | Cause | Result |
|---|---|---|
| 81538 | A paused worker resumed during a failover and got its shard back. It measured the outage from its own last read, although another worker had run the shard. | A session that follows a fenced one counts as a takeover. `CommitClassificationTest.workerThatResumesDuringAFailoverReplacesNoOffsetOfAMember` failed before. |
| 70462 | A first translation stalled at its marker and was repeated, and both committed. The first was never stable, so no member had fetched it. | The oracle was wrong. `repeatedFirstTranslationReplacesNoOffsetOfAMember` has the history. |
| 81699 | One broker led both partitions, and the site had no worker | The epoch of the clamped partition is now stored too, and any unchanged leader rules out a restart. `failoverOfOneBrokerThatLeadsBothPartitionsReplacesNoOffsetOfAMember` failed before. |
