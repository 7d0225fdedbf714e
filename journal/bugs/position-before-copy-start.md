# A position before a copy's start was called exact

**Found by** four independent tests: of positions, commands, site life cycles and other replicators' bug reports.

**Symptom.** With `start: latest`, a refilled copy, or retention during an outage, a lagging group skipped 400 to 900 records. `failover` printed `ready` and
exited with 0. The group's next commit then raised its offset at the origin, which still held them.

**Cause.** `CopySearch.classify` took origin offsets that were never copied for markers. No gap described the start, and the origin ignored gaps.

**Fix.** A position before its segment's start or in a loss is raised, so `failover` reports `would skip`. A commit gets a gap from the group's furthest
checkpoint to the copy's start, and the origin stops before a gap whose records it has.

**Rejected.** A gap from offset 0 in every commit. Each group that started in a `latest` copy, or moved to an added site, would be held at the other sites' log start.

**Test.** `CopyStartTranslationTest`.

**Cost.** After a failback, the group repeats what it read in the copy. A group that is one transaction marker below a new copy's start is also reported as `would skip`.

The new log end lookups changed the histories of `PositionSimulationTest`. Seed 868 then showed an older skip: a commit that was replayed after compaction lost
its group's patterns, so no site seeded a new topic. A commit without a subscription now keeps the patterns of the site's previous checkpoint.
Seed 898 instead of 510 now shows the wait for a state partition, and seed 191 no longer draws its stale epoch. Seed 669 now draws a lost state tail after a rewind, which
[position-simulation.md](../position-simulation.md) lists. This change fixed none of the three.
