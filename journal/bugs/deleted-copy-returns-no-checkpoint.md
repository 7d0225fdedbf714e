# A deleted topic made the checkpoints look stale after each start

**Found by** a benchmark with stock clients on separate machines, in 5 of 6 rounds.

**Symptom.** A topic with committing groups and its copies were deleted, and all workers were killed within 9 s. For 60 s after every later start, all sites reported `checkpoints_stale` although current positions arrived, and backlogs yielded to them.

**Cause.** The restarted origin replays the last commits, and converts them without the deleted log. The result has no leader epoch, or no topic ID, so it is lower than the checkpoint that the origin had sent.
The target discards it, and holds the age until the origin has taken the former one back. But `TableExport` encoded no checkpoint in a partition without a copy, so that return was never sent.
The age of the group itself, which `failover` reads, is held without a time limit.

**Wrong guess.** The origin does take a returned checkpoint of a deleted topic: with the copies retained, no simulated run was stale.

**Fix.** A return needs no copy: the partition's name gives its origin. Only the receiver's own checkpoints are sent that way. There is no cost and no new format.

**Test.** `DeletedTopicAgeTest`, of which 4 of 6 cases fail without the fix. Of 150 simulated runs with random times and orders of deletion, kill and recreation, 10 were stale before the fix and none after it. The benchmark was not repeated.
