# A returning consumer sets the other sites back in a partition that it has not committed

Open. **Found by** position seed 272, whose random draws changed when shards got spare transactional IDs.

**Symptom.** A group starts at East without an offset in one partition, and its consumers are paused. It runs at North, and commits record 4 there. East's consumers resume, and commit only in another partition.
After North's run has stopped, North and Harbor return to the seed, record 0. A start there repeats four records and skips none. The seed has no fault.

**Cause.** Not established. North's run appears to be discarded as a trial, also in the partition in which East has taken its position.

**Attempts.** No fix was tried. The seed passes on 008ca2e8, where it has other draws, but that build has the same symptom: of 2,000 seeds with only this episode, 7 return to record 0 there, and 11 on 30ec5f54.

**Test.** Seed 272 of `PositionSimulationTest` is expected to violate `BOUNDED_REPEATS` and `REPORTED_AGE`.
