# An unresolved divergence kept a deleted topic's copy from its peer's records

Fixed. **Found by** seed 821422 of `SurvivorSimulation.runEpisodes`.

**Symptom.** A copy waited for its peer at a lost tail, and the topic was then deleted. It rejected each of the peer's streams until a takeover, and reported `records_only_at_peer`.

**Cause.** A peer's stream was accepted only without an unresolved divergence, and only an exported topic resolves one. [The wait for an unreachable peer](../silent-peer-wait.md) lengthened that state.

**Fix.** The answer for a deleted topic replaces the divergence, as it would for a new owner. It costs nothing.

**Test.** `PassedGapTest.copyGetsTheLostTailOfATopicThatIsDeletedDuringItsWait`, which failed before.
