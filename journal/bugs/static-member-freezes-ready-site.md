# A dead member with a long session froze a returned site's offsets

**Found by** an independent test of clients.

**Symptom.** A static member had `session.timeout.ms=600000`, and its site went dark. After the return, that site's offset followed the moved group for 60 s and then stopped, while `/ready` answered 200.
A failback two minutes after the return repeated 70 s of records.

**Cause.** Former members were presumed dead for a fixed 60 s, which covers only the default session timeout.

**Fix.** The presumption lasts for the longest session timeout in the group's record plus 15 s, and at least 60 s. The timeout is stored with the subscription, so it outlasts a takeover.

**Rejected.** No limit, or Kafka's maximum of 30 minutes for all groups: an idle member that has survived the restart would lose its protection for that long.

**Cost.** Such an idle survivor with a long session is now unprotected for its session timeout, if its group also runs elsewhere. One optional stored field.

**Test.** `CommitClassificationTest.formerMembersDoNotBlockAReturningSiteWithinTheirSessionTimeout`.

**What remains.** The records of KIP-848 members have no session timeout. Brokers limit it to 60 s by default.
