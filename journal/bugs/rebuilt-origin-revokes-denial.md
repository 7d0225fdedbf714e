# Rebuilding a site deleted the ACLs of its copies

**Found by** an independent test of the operator's tools. After North's rebuild, a denied principal read 100 of 100 records at East, and an allowed one lost its grant at Harbor.

**Cause.** The new cluster's empty list counted as the deletion of every ACL.

**Fix.** A site sends the ID of its catalog topic, and each imported ACL stores it. Only a list with the same ID revokes that ACL.

**Test.** `TopicReconciliationIT.keepsTheAclsOfARebuiltOriginUntilItHasListedAndDeletedThem` failed without the fix. The reproduction now reads 0 of 100 denied and 100 of 100 allowed records.

**Cost and limits.** One field in the export and one in the catalog; both sites must be upgraded before the rebuild. An ACL that the rebuilt site never lists stays until an operator deletes it,
as does one that is deleted while the origin's catalog is being recreated. A restore from a backup keeps the ID, and needed [another fix](restore-revokes-denial-of-copy.md).
