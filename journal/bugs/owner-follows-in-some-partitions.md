# An owner took another site's position in idle and new partitions

**Found by** an independent test of direct clients on real brokers, in 2 of 2 runs of each symptom.

**Symptom.** Another job with the group's ID ran at East, and the owner then missed its records: in a partition that had been idle since a failback, and in a topic that the owner had not read yet. The origin of a one-way flow had the same rule.

**Cause.** `failover` set a flag in every position, which only a changed commit in that position cleared. And the protection covered only topics that the site had subscribed to or committed.

**Fix.** The accepted move is one [fact of the group](../group-decisions.md). It ends with the group's next commit at that site, or its next run at any. The protection covers every partition, and one without a position of the site gets the log start.

**Cost.** A group that has only run elsewhere now also needs `failover --to` its owner, as the manual said. Until then it has the log start there, which lag monitors show.
Its checkpoints take the slow path at that site. That cost was not measured.

**Wrong guess.** The origin of a one-way flow first got the same rule. That gave every group which only reads the copies the log start at the origin, and failed `MigrationIT`, which requires their positions there.
Such a group still follows, [as designed](../position-verdict.md#one-way-flows), until it first runs at the origin. The manual had omitted that condition.

**Tests.** `ProtectedSiteTest`, and the episode `OTHER_JOB` of `GroupDecisionSimulationTest`.
