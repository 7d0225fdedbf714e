# A site exported a seed that it never committed

**Found by** an independent test of direct clients on real brokers, in 2 of 2 runs of each symptom.

**Symptom.** A librdkafka group in `groups.latest` never commits an idle partition. After a move and a failback, `failover` exited with 0, and the group missed the 10 records that had arrived meanwhile.
With declared topics, the start gate of its first site answered 503 without end. A group that Kafka's tools had deleted, and that had run again, was in the same state without any setting.

**Cause.** The site exported a start offset, but left its own to the reset policy for good (`State.RESET_POLICY`). The verdict judged the exported offset, and the gate's seeds skipped every position that had a version.

**Fix.** The site commits the seed that it exports: at once for a log end, and otherwise when the group has continued elsewhere or the gate asks for it, as for any seed.
Committing the log start at once would make a running `latest` consumer replay the partition at its next rebalance, and would undo the deletion of a topic's offsets.

**Cost.** One more offset per idle partition. A lagging member's first commit can be below the log end that was committed for it. That is a rewind, which lowers only seeds and is not reported.

**Tests.** `ExportedSeedTest`, of which five cases failed before, and the episode `RESTART` of `GroupDecisionSimulationTest`.
