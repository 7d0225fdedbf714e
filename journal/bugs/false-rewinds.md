# Commits that only resembled a rewind lowered every site

**Found by** the independent promise check (the first two) and the independent test of positions. The tests are in `CommitClassificationTest`.

## The late commit of a suspended `assign()` consumer

It is below the translation that replaced its last commit. So is the first commit of a consumer that seeks back, and brokers record nothing else about either.
**The attempted fix was undone.** It took the commit for no rewind if it had a leader epoch and was within two of the consumer's largest advances after its last commit.
An independent review showed that a replay after a failback starts in exactly that range, and that the Admin client restores saved offsets with their leader epochs. The group then skipped 900 records at its own site.
A skip is worse than repeats, so this [stays open](ambiguous-histories.md). `backwardCommitOfAnAssignConsumerIsARewind` keeps the replay.

## Compacted commits that no worker had read

They may hide a rewind, so the remaining one counts as a rewind, and pulls back a group that has moved meanwhile. The source cannot decide this, because it exports commits before it stores them.

**The attempted fix was undone.** The source marked the version if it had been the only active site and in contact with all. The site that ran the group continued that lineage if the commit had reached
the checkpoint on which it had started. That loses a rewind which follows the other site's progress, and the simulation found two such histories in about 50,000 seeds. Requiring that the run
had started on that site's translation removed neither. This [stays open](ambiguous-histories.md); `compactedRewindIsKeptAlthoughItsReplayHasPassedTheLastExportedCommit` keeps the rewind.

## An overridden rewind in an idle partition of an `assign()` consumer

Such a consumer protects only the partitions that it commits, so the rewind was committed in the others at once. Protecting them all was rejected: another instance may be about to start there.
The override now restores the replaced checkpoint in the partitions that the same reset changed. Test: `overriddenRewindIsUndoneInAnIdlePartitionOfAnAssignConsumer`.
