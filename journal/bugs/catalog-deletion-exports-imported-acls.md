# Deleting a catalog made imported ACLs permanent

**Suspected** from reading the code, and reproduced with real processes, also by an independent test of the operator's tools.

**Symptom.** East's `__sitemirror.catalog` was deleted, and North then revoked a principal's Read on a topic and a group. East kept both grants. It also exported the group's, so Harbor kept it and North got it back.

**Cause.** Only the catalog marked an ACL as imported. Without the mark it counts as an operator's, which is exported and never deleted.

**Fix.** `CatalogBackup`, which already kept the adoptions, also keeps these marks in `__sitemirror.imported-acls`. A new catalog takes them from there before its first export.
Until that succeeds, the site's ACLs count as unreadable. A failed write of the backup is reported as `acl_sync_failed`, and ACL changes proceed after its timeout.

**Failed attempt.** The first version wrote the backup once its topic had been listed, a few seconds after a site's first import. An independent test deleted the catalog within that time, and the grant returned.
The backup now precedes the ACL's creation (`backsUpAnImportedAclInTheCycleThatCreatesTheBackupTopic`).

**Rejected.** Marking every existing ACL that another site exports: two sites whose operators had created the same ACL would delete each other's.

**Test.** `TopicReconciliationIT.importedAclsStayImportedAfterTheLossOfTheCatalog`. The reproduction now leaves no grant at any site.

**Cost and limits.** One more internal topic at a site that imports ACLs, written in the cycle of each change. Deleting both topics together leaves exactly the state of a first start among an operator's ACLs, which workers must not delete.
