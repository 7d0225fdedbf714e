# Other sites pass the deleted records of a copy that holds a lost tail

Open. **Found by** history seed 180, whose random draws changed when shards got spare transactional IDs.

**Symptom.** Harbor is restored. East's copy has the lost tail, and North's, whose feed was stalled, does not. The group moves to North and back, and commits offset 27 of the replacement at Harbor.
East deletes its records up to the replacement's offset 52, and the group is started there although `failover` exits with 1. North and Harbor then pass the 24 records that nobody has processed.

**Cause.** Not established. The deleted records have the offsets of the tail, as in [an open skip](raised-start-in-replacement.md). The violation comes 40 s after the last fault.

**Attempts.** No fix was tried. A scripted history in which every copy has the tail skips nothing on 008ca2e8, and nor do 600 seeds of these two episodes. Whether earlier builds have this skip is therefore unknown.

**Test.** Seed 180 of `HistorySimulation` is expected to violate three oracles in `PositionSimulationTest`.
