# Resolving a conflict of two first starts can skip the records between them

**Open. Found by** a review of the manual and the known issues.

**Symptom.** A group first commits 10 at North and, from the log end, 900 at East. `failover --to east` chooses 900, although no site has read the records between them, and exits with 1. A rewind at one of the two sites is lost in the same way.

**Cause.** The target's position always wins. That passes no record if both runs continue one lineage, but unrelated starts show nothing about the records before them.

**Failed attempt.** In 61a04437, the lowest position won among unrelated starts, unless the group ran at the target. It passed the simulations, once the deletion simulation permitted the repeats, and was undone:

- The manual promises the target's position, and the testbed's fault and upgrade tests require it for exactly this history. A stopped job that was really independent would repeat from the other job's position, with no way to refuse that.
- The result depended on whether an `assign()` job had committed in the last 7 s, and during an upgrade on the release of the shard's worker.

A fix needs the operator's choice in the request, so that the command can refuse before it changes anything.

**Test.** `OpenPositionBugsTest.resolutionOfTwoFirstStartsPassesNoUnreadRecord` is expected to fail.
