# Including a topic rewound a group that never moved

**Found by** the independent test of positions and clients. A group received 1,000 records that were older than itself.

**Cause.** Every topic that entered the scope counted as new, so its seeds were committed where the group ran.

**Fix.** An origin topic that was excluded is not new, nor is one with a stored commit that was never mirrored. Only the test's case without a restart fails without the fix.

**Test.** `GroupLifecycleTest.includedTopicIsNotSeededWhereTheGroupRuns`

**Cost.** None known.
