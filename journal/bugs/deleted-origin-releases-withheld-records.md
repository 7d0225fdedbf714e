# Deleting a restricted topic disclosed its withheld records

Fixed. **Found by** an independent test of the operator's tools.

**Symptom.** Harbor withheld 10 records from a principal that North no longer allowed. After the topic's deletion, or with North in `lost-sites`, Harbor copied them from East, and that principal read them.

**Cause.** The leader examined only exported copies. It rewrote every other copy's catalog entry without the refusal, although such a copy is still filled from peers.

**Fix.** `CopyReconciler` examines every copy. Once the origin no longer lists a topic, the stored decision stands. `copy_awaits_acls` is then reported only while a peer has the copy, so that retiring a topic and its ACLs leaves no problem behind.

**Rejected.** Comparing with the origin's current ACLs. They are usually deleted with the topic, which opens the name to everyone in a cluster that allows by default, and to nobody otherwise.

**The same mistake elsewhere,** found by reading. A recreated topic started with the restriction time 0, so a peer served the former topic's restricted records to a target that had missed both events.
A recreated topic now continues the restriction of its name. If the leader does not know that, it starts at the time of its first listing.
The first fix always used that time. An independent model's test showed that a site which had missed a recreation then got nothing from the survivor, even with unchanged ACLs (`CopyAdmissionIT.recreationUnderTheSameAclsIsNoRestriction`).

**Cost.** Only `replication.acl-exempt-topics` releases an ended copy, also if it was withheld for unsafe broker timeouts, unless its origin answers and has no authorizer.
If the origin's leader changes between a deletion and the recreation, a target with an authorizer gets that topic from a peer only after it has heard of the recreation from the origin.

**Tests.** `CopyAdmissionIT.withheldCopyStaysWithheldAfterItsExportHasEnded` and `recreationDoesNotUndoARestriction`.
