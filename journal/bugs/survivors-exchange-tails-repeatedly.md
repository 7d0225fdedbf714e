# Two survivors exchange their lost tails until one repeats records

Open, and no fix was tried. **Found by** seed 820163 of `SurvivorSimulation.runEpisodes`, which also fails at `2936f17a`.

**Symptom.** Each survivor holds another lost tail from the same offset on. One appends its own tail a second time, with `origin_diverged`.

**Cause.** Each takes the other's tail, so the two copies have them in opposite orders. A peer then keeps offering the segment that follows the target's last record, which the target already holds.
The target drops those records, but starts an empty segment in each round. After about 16 rounds its map has evicted the segment that had them, and it appends them again. Why the peer ignores that the target has declined them is not traced.

**Test.** `SurvivorSimulationTest.survivorsExchangeTwoLostTailsOnce` is expected to fail.
