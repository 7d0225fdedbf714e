# A member that had started without an offset passed a rewind

Fixed. **Found by** seed 89919 of the position simulation at 238b0221. It was not run on real processes.

**Symptom.** A member started at East at `latest`, because no offset had arrived yet. The group's first translation there then brought a rewind.
The member's next commit moved all sites past the rewound records, unreported, and `failover` exited with 0.

**Cause.** A running group gets the offsets that it lacks, and a commit inherits the lineage of the offset that it replaces. The member had never fetched that offset.

**Fix.** A position stores whether its members subscribed before its first offset arrived. Their first commit above that offset inherits no rewind.
It is then treated like any run that lacks a rewind: the rewind applies when the group stops, or is overridden and reported after `groups.max-overlap`.

**Cost.** Members can fetch the offset after they subscribed, for example in a copy that did not exist yet. If the group has ever been rewound,
the other sites then stay at that offset for up to `groups.max-overlap`, and a stop within that time repeats the run. One stored flag, which released workers ignore. That also applies [after an expiry](join-after-expiry-repeats-run.md).

**Rejected on paper.** Not filling in such an offset: a restart would skip with `latest`. Taking the commit for an independent start: the harmless history would be a conflict.

**Tests.** `ConcurrentRewindTest.memberThatStartedWithoutAnOffsetDoesNotContinueARewindThatWasTranslatedSince` failed before. The two tests after it keep the progress of members that fetched the offset.
