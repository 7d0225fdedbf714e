# A replacement site silently lacked a topic whose copies were withheld

Fixed. **Found by** an independent model's test of the runbooks, on real processes. The fix of [deleted-origin-releases-withheld-records](deleted-origin-releases-withheld-records.md) caused it.

**Symptom.** Both survivors withheld a copy of 100 records when its origin was lost. The new site had no such topic, and no site reported a problem.

**Cause.** A peer lists no withheld copy, and a withheld copy was reported only while its origin or a peer offered records. Before that fix, the loss of the origin had ended the refusal.

**Fix.** A survivor keeps reporting `copy_awaits_acls` for an existing copy of a lost origin. If it has an authorizer, it also lists that copy, so the new site names it and waits for the exemption.
Without an authorizer it does not, because workers take such a peer's copies for public ones. The exemption then ends its own refusal first.

**Cost.** The problem stays until the topic is exempted or the copy is deleted. No format changes.

**Tests.** `RelayedTopicsTest.peerListsAWithheldCopyOfALostOriginAsARestrictedOne`. `CopyAdmissionIT.withheldCopyStaysWithheldAfterItsExportHasEnded` required that no problem is reported in this case, and now requires it.
