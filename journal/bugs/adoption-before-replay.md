# A migration caused a false conflict

**Found by** the independent test of site lifecycles. With a large `__consumer_offsets`, a group repeated 1,004 records.

**Cause.** The adoption ended before the replay, so MirrorMaker 2's commit looked like an independent consumer's.

**Fix.** A commit without a leader epoch inside the adopted prefix continues any lineage while the position has no checkpoint.

**Test.** `GroupLifecycleTest.otherReplicatorsCommitThatIsReadAfterTheAdoptionCausesNoConflict`

**Cost.** None known.

**Regression in the state machine.** MirrorMaker 2's second commit raised the count of reset-like commits to 2. When the group's facts arrived, `reclassifyAdvance` made it a rewind,
which lowered the origin's group from 510 to 506, and in another run to 0. Such commits are no longer counted. The test had only one commit, and now has two.

**Seen again.** In one of four runs with a real MirrorMaker 2 and a large `__consumer_offsets`, at a load average above 100, the group's own offset at its origin fell from 510 to 0 after the workers started. It repeated 510 records, and no problem was reported. The probable cause is the rule that a commit at exactly the translated offset is a reset, which took MirrorMaker 2's synced commits for one. `53863273` excludes those; the failure itself was not reproduced.
Two runs at dce53d07 and one at its parent held. MirrorMaker 2's synced commit at the target may have counted as a rewind; that is a guess.
