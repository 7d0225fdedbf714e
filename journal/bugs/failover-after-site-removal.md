# `failover` misreported groups in the copies of a removed site

**Found by** an independent test of the operator's tools. North was removed while East held more of its records than Harbor.

| Symptom at Harbor | Cause | Fix |
|---|---|---|
| `Would skip` was 0 for a group that last ran at North, although East held unread records | Only a group's source reports the end of its copy | It is `unknown` if a source was removed and the group reads a topic that has ended |
| `no position` for a group whose only offset was clamped; also after the origin's deletion | Such a position counted as a missing partition, and was then not counted at all | An offset at the end of a final copy counts as a position |

**Tests.** `FailoverEvidenceTest.skipsAreUnknownIfAThirdSiteMayHoldMoreRecordsOfARemovedSource` and the test before it failed before. `SimulatedCommands` now queries only the configured sites, as workers do.

**Cost.** The count is also `unknown` at the site with the longest copy. The state of such a group stays `inexact`.
