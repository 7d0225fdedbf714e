# A deleted group keeps its offsets in a recreated topic's former incarnation

**Found by** an independent check of client histories, at 380dbae6, in 6 of 6 runs. a7e22d74 has it too.

**Symptom.** A group at North reads 4 of 10 records in each of Harbor's 3 partitions, and Harbor recreates the topic. The group is deleted at North, restarts there
with `earliest`, and commits only partition 0. East keeps the old offsets in partitions 1 and 2, so a move there skips 4 records in each.
`failover --to east` exits with 1 (`diverged`). Without the recreation, seeds replace those offsets.

**Cause.** If the former checkpoint has another topic ID, `Seeder.seedPartition` reuses its position, so that the seed precedes the unread records of copies.
It does not distinguish an offset that was deleted with its topic from one that was deleted with its group.

**Fix.** The seed of a restarted group in a copy is the log start. Seeds at the origin are unchanged, because the topic's deletion removes offsets there too.
A group that restarts at the origin cannot replay the former incarnation, so the copies keep its progress there, as after a reset to the log start. Three such histories passed the check on real brokers.

**Test.** `GroupDeletionTest.groupThatIsDeletedAfterARecreationKeepsNoOffsetInTheFormerIncarnation` failed before. The history passes on real brokers, and 5,000 simulation seeds have the same failure counts.
