# A dark site's last version reached only one site

**Found by** the position simulation: seeds 87911 and 94804 at 59b552db.

**Symptom.** A group's first checkpoint reached Harbor but not North before its site went dark. North had no offset for the whole outage, so `latest` skipped. A rewind was lost in the same way.

**Cause.** [The relay](../checkpoint-relay.md) sent nothing to a target that had lost the dark site less than 3 s earlier, because that is within P5. P5 bounds repeats, and a missing version is a skip.

**Fix.** Such a target gets the groups of which a new version arrived in those 3 s. Forwarding everything was rejected on paper: it is a full snapshot in both directions at the start of every outage.

**Test.** `CheckpointRelayTest.firstCommitAndRewindThatReachedOneSiteJustBeforeAnOutageReachTheOther`; it failed before.

**Cost.** One pass over the groups per outage and connection. A group that starts within the relay's 6 s still finds no offset.

## A rebuilt site whose peers connect at different times

This limit was recorded from reading the code. `rebuiltSiteRegainsTheLaterCheckpointFromThePeerThatConnectsLast` showed that [the recovery of lost state](lost-site-state.md) had fixed three of its four cases.
In the site's own topics the earlier checkpoint stayed, 200 instead of 900, because a restored origin may reuse offsets. That rule now requires that the topic still has the checkpoint's ID.
