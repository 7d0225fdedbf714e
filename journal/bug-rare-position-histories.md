# Three rare histories give a wrong position or a false conflict

Open; no fix was attempted. **Found by** [100,000 seeds of the position simulation](position-simulation.md), whose table has the causes.

**Test.** `PositionSimulationTest.positionsAreCorrectInFurtherSeeds` expects seeds 16530 (past the log end), 75196 (false conflict) and 93401 (late rewind) to fail.
They are not scripted, so a change of the position code can change their histories.
