# Expiry at a former site rewound idle partitions

**Found by** the independent test of positions and clients. After a move, 1,000 of 1,000 records of an idle partition repeated when the group expired at its former site.

**Cause.** The former site remembered the last subscription, and replaced the retired commit with a seed at the log start.

**Fix.** A removal clears the remembered subscription. When the last member leaves, exact translations of idle partitions become that site's commits. A running group adopts a translation that a seed would replace. Rejected on paper: adopting wherever the group has any commit, which would undo a deletion after a round trip.

**Test.** `GroupLifecycleTest.expiryAtTheFormerSiteLowersNoIdlePartition`

**Cost.** One more checkpoint per idle partition and move, and one stored flag.
