# Excluding or deleting a topic opened its copies to a denied principal

**Found by.** The independent test of commands. With Allow on `*` and Deny on `payroll`, the principal read 100 of 100 copied records after the exclusion.

**Cause.** Both sites filtered ACLs by the currently exported topics, and the target took the absence for a revocation. The same removed the denial of an excluded group, and the grant that a moved group needs to finish a copy.

**Fix.** The origin exports all read ACLs and marks the list as unfiltered. A denial is revoked only on such a list, so the filtered list of an older origin revokes none. A group denial also waits for the other sites that have it. Exporting only denials would have left the grants broken.

Reading showed a second window: topics were exported and copied before the ACL step of the same cycle. ACLs now come first, and a new leader publishes nothing before it has tried to read them. That order has no test. If the ACL request fails, copying continues with `acl_sync_failed`.

**Test.** `TopicReconciliationIT.keepsTheAclsOfACopyWhoseOriginIsNoLongerExported` and `exportsTheDenialOfATopicThatDoesNotExist`. Both failed before.

**Regression.** A group denial first waited for every site. An independent test found that it then stayed while a third site, which never had it, was dark. The catalog now stores the sites that export each ACL, and only those count (`groupDenialWaitsOnlyForTheDarkSitesThatHadIt`).

**Cost.** Other sites' workers learn the names in ACLs of unmirrored topics.
