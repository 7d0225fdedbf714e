# A peer did not offer a lost tail before it had learnt of the loss

**Found by** the survivor simulation with repeated unclean elections.

**Symptom.** Without history IDs, a copy passed a tail that its peer held, and reported `records_only_at_peer`.

**Cause.** The origin had returned to the target first. The peer took its own last segment for the origin's present history, and so not for a lost tail.

**Fix.** If the origin has rejected the target's position and does not serve the peer, that segment is searched for later records like a lost one. In 1,000 seeds from 200,000 on, the misses fell from 15 to 11.

**Test.** Seed 15 of `SurvivorSimulationTest.survivorsConvergeThroughRepeatedUncleanElections`
