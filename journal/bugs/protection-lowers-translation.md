# An upgrade or a reload lowered the offsets of a protected site

**Found by** an independent test of operators' procedures on real brokers, in 2 of 2 upgrades from 0.2.0 and 2 of 2 reloads.

**Symptom.** A group had failed back to North, whose offset was 900. Once North became the origin of a one-way flow or the owner, its workers committed 100, North's last own commit, without a report.
After a reset at another site, the same step would have raised the offset past the replay.

**Cause.** The protection dropped the other sites' checkpoints, including the one whose translation was already committed.

**Fix.** If the checkpoints that a site accepts would undo its committed translation, it adopts that offset as its own commit. The planner decides this from the state alone, so it covers reloads, restarts with another file, earlier releases' state and the end of a move.

**Cost.** An adopted offset that is clamped no longer follows its copy, like a consumer's commit of it.

**Tests.** `ProtectedSiteTest.reloadKeepsTheTranslationsThatItFinds` and `restartWithNewSettingsKeepsTheTranslationsThatItFinds`, and the episode `RELOAD` of `GroupDecisionSimulationTest`.
