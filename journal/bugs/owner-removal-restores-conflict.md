# Removing a `groups.owners` entry restored its conflict

**Found by** the independent test of the core.

**Symptom.** Two sites fell from 800 to the loser's 100. Changing the entry's site lowered all three.

**Cause.** The owner only filtered the merge. The loser's checkpoint remained a participant after a translation had replaced its commit.

**Fix.** The loser retires it then, as after a deletion, which workers of a6ff76c also understand. A loser whose group still runs keeps its checkpoint.

**Test.** `PositionConflictTest.conflictStaysResolvedWhenItsOwnerIsRemovedOrChanged`; its three cases failed before.

**Cost.** As with `failover`, a wrong choice can no longer be taken back once the loser has stopped.
