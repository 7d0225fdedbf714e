# Resolving a conflict of two first starts could skip the records between them

**Found by** a review of the manual and the known issues.

**Symptom.** A group first commits 10 at North and, from the log end, 900 at East. `failover --to east` chose 900, although no site had read the records between them, and exited with 1. A rewind at the lower site was lost in the same way.

**Cause.** The target's position always won. That passes no record if both runs continue one start, but different starts show nothing about the records before them.

**Failed attempt.** In 61a04437, the lowest position won among unrelated starts, unless the group ran at the target. It passed the simulations, once the deletion simulation permitted the repeats, and was undone:

- A stopped job that was really independent would repeat from the other job's position, with no way to refuse that.
- The result depended on whether an `assign()` job had committed in the last 7 s, and during an upgrade on the release of the shard's worker.

**Fix.** The command refuses before it changes anything. The target names each participant that is below it and has another start, or a rewind that the target lacks. `failover` then returns at once with the state `conflict`,
and names three ways out: a move to that site, `reset-offsets`, or `--accept conflict`, which keeps the target's position as before.

Two other conflicts have the same cause: a restart after a deletion beside a running site, and members that joined before their offset was restored. Their declaration joined all lineages, so it now adds a start of its own.

Refusing every resolution with the further position would need no lineage. It was rejected because two runs with a common start, the usual conflict, skip nothing.

A review found that the option's exit code was inverted: 0 if the command timed out without a resolution, because the state was accepted, and 1 after a resolution. An accepted conflict is now a success of a move only once it is resolved,
or if `--from` leaves it alone. `acceptedConflictIsASuccessOnlyOnceItIsResolved` failed before.

**Cost.** A script that resolves such a conflict needs `--accept conflict`, also if the further run began at the log start, which no record shows. The summary of a group has one new optional field. A worker of 0.3.0 omits it, so its groups are resolved as before.

**Tests.** `ConflictResolutionTest`, whose five refusals fail without the fix. They replace two expected failures of `OpenPositionBugsTest`, which required that the workers choose the lower position by themselves.
The testbed's fault tests resolve two first starts with the further position, and now accept that.
