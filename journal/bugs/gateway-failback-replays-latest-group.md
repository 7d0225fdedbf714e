# A failback replays the whole history to a group in `groups.latest`

Fixed. **Found by** an independent test of the gateway.

**Symptom.** After a switch and a failback, a running librdkafka member received all 500 old records of a partition that it had never committed.

**Cause.** The group's first site exports the log end as a seed, but has no offset itself. A group that has run elsewhere got the log start wherever it lacked an offset.

**Fix.** The workers name that seed's local offset, and it replaces the log start. It also applies to an origin in which such a group has only been idle.

**Test.** `GatewayStartTest.namesTheLogEndAtWhichALatestGroupBegan`, and `OffsetFetchHandlerTest.latestGroupReturnsToTheLogEndAtWhichItBegan`.

**Cost.** None measured.
