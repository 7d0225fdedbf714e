# Commits that only resembled a rewind lowered every site

**Found by** the independent promise check (the first two) and the independent test of positions. The tests are in `CommitClassificationTest`.

## The late commit of a suspended `assign()` consumer

It is below the translation that replaced its last commit. So is the first commit of a consumer that seeks back, and brokers record nothing else about either.
It is now no rewind if it has a leader epoch and is within two of the consumer's largest advances after its last commit. A seek clears the epoch until the next record, and a reset has none.
Test: `lateCommitOfASuspendedAssignConsumerIsNoRewind`.

**Cost.** One stored counter. A new `assign()` consumer whose first commit after a seek falls into that range rewinds no other site.

## Compacted commits that no worker had read

They may hide a rewind, so the remaining one counted as a rewind, and pulled back a group that had moved meanwhile. The source cannot decide this, because it exports commits before it stores them.
It now marks the version if it was the only active site and in contact with all. The site that runs the group continues that lineage if the commit has reached the checkpoint on which it
started, because nothing between them is then unread. Tests: `compactedCommitsOfAFormerSiteAreNoRewind` and `compactedCommitBelowTheLastExportedOneIsARewind`.

**Cost.** One history leaves no trace: the source's workers are down, the group progresses at another site, and is then rewound at the source and passes its last exported commit, all before one compaction.
That rewind is lost.

## An overridden rewind in an idle partition of an `assign()` consumer

Such a consumer protects only the partitions that it commits, so the rewind was committed in the others at once. Protecting them all was rejected: another instance may be about to start there.
The override now restores the replaced checkpoint in the partitions that the same reset changed. Test: `overriddenRewindIsUndoneInAnIdlePartitionOfAnAssignConsumer`.
