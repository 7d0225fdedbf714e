# A failover of the histories' broker delayed unrelated positions

Seed 293 of `PositionSimulationTest` violated `BROKER_ISOLATION` once changes to the transactions had shifted its timing. The origin elected a leader while the target's
broker with a replica of `__sitemirror.histories` failed. Checkpoints of the new epoch then had an unknown history ID, and stayed at the group's offset for the whole failover, although the group had no replica there.

The entries had arrived with the checkpoints, but a translator saw them only after they were stored. A copy's translator now adds them to the stored history at once.
It applies the function that the store applies, so no result differs from the later one. A successor that lacks them keeps the offset, and receives them again.

Wrong guess: the new rule for stalled transactions, which was part of the same change. No transaction had stalled. An origin still waits for the store before it uses a returned entry.
