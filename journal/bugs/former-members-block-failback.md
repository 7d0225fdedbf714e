# A takeover at a site's return let former members block translations

**Found by** an independent test of clients.

**Symptom.** A worker was killed 1 s after its site had returned. The groups of its shards kept their offsets from before the outage until their dead members' sessions ended, while `/ready` answered 200.

**Cause.** A worker that took over a shard assumed that its predecessor had stored any restart.

**Fix.** It assumes that only if the loaded state is younger than the worker's first assignment, and than the last restart that one of its shards has found.

**Test.** `CommitClassificationTest.formerMembersDoNotBlockAReturningSiteAfterATakeover` failed before.

## The second cause

The script still failed after that fix, because its first owner had stored the restart. It had also committed a clamped translation, which made the local commit passive, so the successor did not see that the group had moved away.
A displaced commit now shows that. `clampedOffsetOfFormerMembersAdvancesAfterATakeover` failed before.
