# A migration caused a false conflict

**Found by** the independent test of site lifecycles. With a large `__consumer_offsets`, a group repeated 1,004 records.

**Cause.** The adoption ended before the replay, so MirrorMaker 2's commit looked like an independent consumer's.

**Fix.** A commit without a leader epoch inside the adopted prefix continues any lineage while the position has no checkpoint.

**Test.** `GroupLifecycleTest.otherReplicatorsCommitThatIsReadAfterTheAdoptionCausesNoConflict`

**Cost.** None known.
