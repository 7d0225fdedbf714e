# A rewind waits for the failover of its state partition

**Found by** the project's broker failure measurements, and by `PositionSimulationTest`. Fixed, except during a takeover.

**Symptom.** A broker with a replica of a group's state partition is killed. A rewind, a move or a clamp of that group is translated after 8.2 to 10.5 s, although its offsets and data partitions are healthy.

**Cause.** A new version is stored before it is translated. Otherwise a successor would load the older lineage and undo the rewind.

**Attempt.** Keeping the state in control groups was built and measured in [position-state-store.md](../position-state-store.md), and rejected: one power loss would then take both copies of a rewind.
Using them only while the state partition stalls was not attempted.

**Second attempt.** A successor already keeps a lower translation that its stored state does not explain. So I let a shard translate unstored versions once its state partition had stalled for 1 s.
The test below then passed, and the 1,000 simulation seeds showed no new violation. Two directed histories did, in which the owner also fails during the stall and the source becomes unreachable:

| History | Result |
|---|---|
| North rewinds to 20 and commits 30, which East translates, and then 40. The group moves to East and commits 80. | The successor does not know the rewind's lineage, so all sites return to 40, although East had translated the rewind. |
| A position with the unclamped value 500 is rewound to 20 | The successor published 500 again. That is [now fixed](unclamped-value-outlives-rewind.md), but only for a rewind below the clamped offset. |

Waiting does not serve those groups better: they would start at the old offset. But it reports the true age, whereas the attempt confirms a rewind that a crash can undo. It would also leave the waits of a takeover and of the clamped
partition. I reverted it. A complete fix has to put the version into the offsets partition with its translation, and workers of `a6ff76c` would ignore it there.

## Moves and first commits no longer wait

Their versions change no lineage, so a successor that lacks one loses only an advance, as between two snapshots. They are still stored at once, but their translations do not wait for that.
The tests are `StateLossTest.moveIsTranslatedWhileItsVersionCannotBeStoredAndSurvivesATakeover` and the one after it; both failed before.

## Rewinds no longer wait

Since the second attempt, a successor [repairs a lost tail of the state](lost-site-state.md), and an unstored version is no more than that. After 0.8 s without progress of the store, a shard therefore translates anyway.
Unlike in that attempt, the position stays `pending` until it is stored, so neither the age nor `failover` confirms it.

Of the 32 seeds that violated `STATE_ISOLATION` at fbf51744, 3 still did. The tests are `StateLossTest.rewindIsTranslatedButNotConfirmedWhileItsStatePartitionHasNoLeader` and the next one; both failed before.
`CommitIsolationTest.translatesARewindOnlyOnceItIsStored` asserted the wait, and now asserts only the reported age.

**Cost.** If the owner also fails during the stall, a group that has started on the translation can repeat what it has read since. Before, it would have started at the old offset, and repeated that too.

**What remains.** A new owner cannot load a partition without a leader, and without the state it would take translations for commits.  `TakeoverRaceTest` has that history (seed 93401).

**Attempt at the takeover.** After 2 s without its state, a shard ran as after a loss of that state. Both expected failures passed. But a group whose earlier commits had been compacted, as is usual, became a conflict with the site to which it had moved.
That lasts until `failover`, whereas the wait ends with the broker's failover, so it was not kept.
