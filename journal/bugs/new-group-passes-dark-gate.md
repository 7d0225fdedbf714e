# A new group passed the start gate while a site was dark

**Found by** an independent model's test of positions.

**Symptom.** While Harbor was dark, a new group of `groups.latest` got 200 without `accept=no_position`, and received all 1,000 old records. Any client of the HTTP port could create groups in that way.

**Cause.** The gate took every unknown group for one whose first checkpoint the dark site had not sent, and committed the log start for it. A new group leaves the same state.

**Fix.** The gate answers 409, as the manual says, and seeds only groups that have a position somewhere. The operator decides: `accept=no_position` starts the group by its reset policy, and `failover --topics` gives it the log start.

**Cost.** A group that first ran in its site's last seconds needs that command.

**Test.** `DeclaredSubscriptionTest.groupWhoseSiteFailsBeforeItsFirstCheckpointStartsAtTheLogStart`, which required the 200 before the command.
