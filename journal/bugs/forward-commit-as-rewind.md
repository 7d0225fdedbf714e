# A forward commit rewound all sites

**Found by** the independent test of positions. A returning site caused 2,000 repeats.

**Cause.** Every irregular commit without a leader epoch counted as a reset.

**Fix.** A higher offset is a reset only if the group's consumers subscribe or commit leader epochs, another site has a current checkpoint, or it is one of the first four changes after a translation. Those four remain ambiguous.

**Test.** `GroupLifecycleTest.returningSitesForwardCommitWithoutALeaderEpochIsNoRewind`

**Cost.** One stored counter.
