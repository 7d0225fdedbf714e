# Two empty copies awaited each other after a recreation

Fixed. **Found by** seeds 800674 and 819551 of `SurvivorSimulation.runEpisodes`.

**Symptom.** A topic was recreated before either target had appended a record of it. One had queued the former topic's records, and the other the new one's. Both stalled for 15 s, and the second then passed the former topic, with `records_only_at_peer`.

**Cause.** A peer answers at a gap only after it has appended the queued records that the origin may have lost. Each took the other topic in its own queue for such records. An empty copy's request has no history that could break the tie.

**Fix.** A peer does not wait if its own history shows that the requested start belongs to a former topic, and its queue to the current one. It costs nothing.

**Test.** `SurvivorSimulationTest.emptyCopiesDoNotAwaitEachOtherAfterARecreation`, whose seeds failed before.
