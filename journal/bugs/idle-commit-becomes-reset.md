# An idle member's compacted commit rewinds all sites without a report

**Found by** [the position simulation](../position-simulation.md), seed 1685 at de5c64aa. The report is fixed; the rewind remains.

**Symptom.** A group runs at a site without a worker, receives no record in a partition, and moves on. The site's `__consumer_offsets` is compacted before a worker returns.
All sites then return to the offset at which the group had arrived. That rewind is [known](ambiguous-histories.md), but no site reported `position_rewind_ambiguous`. In the seed, `failover` exits with 1 as `rewound`.

**Cause.** A member that has received no record commits its fetched offset without a leader epoch. Compaction removes its subscription and the translation that it repeated.
What remains equals an operator's reset, and `CommitApplier` never marked an `explicitReset` as ambiguous.

**Fix.** A replayed reset whose previous offset was compacted is ambiguous unless it is below the site's last commit. Taking it for an advance would lose a real reset during the outage.

**Cost.** Such a real reset is reported too, until its replay ends.

**Test.** `AmbiguousRewindTest.compactedCommitOfAnIdleMemberIsReported`. Its history had no report before, also at 081120ec, where the seed passes.
