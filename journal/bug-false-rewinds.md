# Commits that only resembled a rewind lowered every site

**Found by** the independent promise check (the first two) and the independent test of positions. The tests are in `CommitClassificationTest`.

## The late commit of a suspended `assign()` consumer

It is below the translation that replaced its last commit. So is the first commit of a consumer that seeks back, and brokers record nothing else about either.
**The attempted fix was undone.** It took the commit for no rewind if it had a leader epoch and was within two of the consumer's largest advances after its last commit.
An independent review showed that a replay after a failback starts in exactly that range, and that the Admin client restores saved offsets with their leader epochs. The group then skipped 900 records at its own site.
A skip is worse than repeats, so this [stays open](bug-ambiguous-histories.md). `backwardCommitOfAnAssignConsumerIsARewind` keeps the replay.

## Compacted commits that no worker had read

They may hide a rewind, so the remaining one counted as a rewind, and pulled back a group that had moved meanwhile. The source cannot decide this, because it exports commits before it stores them.
It now marks the version if it was the only active site and in contact with all. The site that runs the group continues that lineage if the commit has reached the checkpoint on which it
started, because nothing between them is then unread. Tests: `compactedCommitsOfAFormerSiteAreNoRewind` and `compactedCommitBelowTheLastExportedOneIsARewind`.

The first version did not check whose translation the run had started on, and lost a rewind in two simulated histories (`compactedCommitIsARewindIfTheGroupContinuedAThirdSitesOffset`).
That source is not stored, so after a takeover the commit counts as a rewind again.

**Cost.** One history leaves no trace: the source's workers are down, the group progresses at another site, and is then rewound at the source and passes its last exported commit, all before one compaction.
That rewind is lost.

## An overridden rewind in an idle partition of an `assign()` consumer

Such a consumer protects only the partitions that it commits, so the rewind was committed in the others at once. Protecting them all was rejected: another instance may be about to start there.
The override now restores the replaced checkpoint in the partitions that the same reset changed. Test: `overriddenRewindIsUndoneInAnIdlePartitionOfAnAssignConsumer`.
