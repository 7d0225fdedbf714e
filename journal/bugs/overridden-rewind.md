# An overridden rewind applied to idle partitions

**Found by** the independent test of positions. A restart repeated 1,000 records after the rewind was reported as overridden.

**Cause.** Only an advancing position overrode its rewind.

**Fix.** An override extends to the group's other active positions whose rewind is at least half of `groups.max-overlap` old.

**Test.** `GroupLifecycleTest.overriddenRewindDoesNotApplyToAnIdlePartition`

**Cost.** One pass over the group per override.
