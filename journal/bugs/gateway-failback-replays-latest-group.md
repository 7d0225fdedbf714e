# A failback replays the whole history to a group in `groups.latest`

Fixed. **Found by** an independent test of the gateway.

**Symptom.** After a switch and a failback, a running librdkafka member received all 500 old records of a partition that it had never committed.

**Cause.** The group's first site exports the log end as a seed, but has no offset itself. A group that has run elsewhere got the log start wherever it lacked an offset.

**Fix.** The first site now commits that seed too, which also fixes the skip of a direct failback. A first fix sent the seed to the gateway in a field of its own, and was removed when this one replaced it.

**Test.** `GatewayStartTest.namesTheLogEndAtWhichALatestGroupBegan`.

**Cost.** None measured.
