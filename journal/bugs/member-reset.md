# A KafkaJS reset to the log end was lost, and any reset made a move `would skip`

**Found by** an independent test of clients.

**Symptom.** After `resetOffsets` to the latest offset, the other sites kept the old offset or fell to the log start. After any reset, `failover` reported `would skip` for an exact move, and `/ready?group=` stayed 503.

**Cause.** KafkaJS resets by joining the group with one plain topic, and commits -1 for the log end. That value counted as a removal, and that member as the application's last subscription.

**Fix.** A member's -1 that replaces an offset is a commit of the log end. `MemberSession` recognizes members of one topic that only reset offsets within 5 s, and the former subscription then stays.

**Rejected.** Committing -1 at the other sites: all position code reads it as no offset, and would restore or seed it. Taking every -1 for the log end: tools also commit it to delete an offset.

**Test.** `MemberResetTest`.

**Cost.** KafkaJS itself applies `fromBeginning` to -1. With `fromBeginning: true`, the group rereads the topic at the site of the reset, but starts at the requested log end at another.

## A reset to a later offset

This looked like a short run of a consumer of the plain topic, and gave `would skip` until the application had run.

**Fix.** Members with KafkaJS's assignor and one topic, which commit within 2 s of joining and leave within 7 s of that, also count as a reset.
Accepting every short session was rejected, because a batch job of the plain topic would then pass.

**Test.** `MemberResetTest.resetToALaterOffsetDoesNotReplaceTheSubscription` and the one after it. With KafkaJS 2.2.4, the move exited with 0 and delivered the expected 50 records.

**Cost.** A KafkaJS application that drops its pattern, and then only ever runs that briefly, keeps the verdict of its former subscription.
