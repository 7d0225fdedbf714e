# After an offline restore, exact positions skipped or repeated a lost tail

**Found by** an independent test of the operator's tools.

**Symptom.** An origin was restored, and reused the leader epoch and offsets of 300 lost records. A group that read past them at the origin skipped them in a copy. Another, which had read them
and 250 new records in one copy, repeated the 250 in the other. `failover` called both exact.

**Cause.** Five places took leader epoch and offset for a record's identity.

| Place | Fix |
|---|---|
| A position in the tail's epoch counted as having read the tail | Not if it can follow a record of the replacement |
| The first segment with a position's coordinates was taken | A commit that has passed the divergence is searched after it. One without that evidence keeps the group's offset, and is `diverged`. |
| The search for a longer tail continued into the replacement, and held a group there for good | It ends at the replacement |
| A step from the tail's end into the replacement looked like a loss of commits, or like an earlier position than another site's | `Checkpoint.recoverFrom` and `TranslationSelector` read the gaps |
| A commit at the end of a tail that ends with a marker looked like one in the replacement, which the origin then skipped | It gets its point of divergence |

**Rejected.** Taking a commit below the group's offset for one in the replacement. That offset can come from another site, and the stale commit would then skip the replacement.

**Wrong guess.** Holding every position while the replacement has no record yet failed 7 of 1,000 seeds of `TranslationSimulationTest`, in which an idle origin had an unclean election.

**Tests.** `ReusedLeaderEpochTest`, `CheckpointTest`.

**Cost.** A commit at the origin within the lost offsets repeats the replacement until the group has passed them.

## A commit that overtakes the divergence

**Symptom.** A commit that arrived before the copy had found the divergence was translated into the tail, and that offset then counted as proof that the group had read so far.

**Fix.** A restore implies a silence. For an hour after one, or until the group commits at that site, `OriginReturns` keeps each group's offset from before the origin's first checkpoint. A divergence in that time whose replacement reuses a leader epoch limits the translation from that offset on.

**Test.** `UnclampedPositionTest.commitThatOvertakesTheDivergenceOfARestoredOriginIsTakenBack`.

**Cost.** One map entry per changed position for that hour. The first version kept it for 30 s, which a stalled sink outlasts.

**Wrong guess.** The first version applied to every divergence. `LostTailIT` showed a repeat after an unclean election that followed a silence.
It failed once more, probably because the end of a copy whose replacement had no record yet was taken for a reused epoch.

**Open.** The offset is wrong until the divergence is found, and stays so if the shard changes its owner in between. Storing the earlier offset was rejected on paper:
it would have to be durable before each first translation after an outage.
`ReusedLeaderEpochTest.commitThatOvertakesTheDivergencePassesNoLostRecord` is expected to fail. Holding every position until its copy is validated was rejected on paper: it would delay all of them after each outage.
