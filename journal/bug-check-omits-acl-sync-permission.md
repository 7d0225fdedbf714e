# `check` passes without the ACL that `sync-acls` needs

Fixed. **Found by** an independent test of the operator's tools.

**Symptom.** Without Alter on the cluster, `check` printed "No ACL is missing". The worker then reported `acl_sync_failed`, and copied 100 records of a topic whose denial it could not create.

**Cause and fix.** `PermissionCheck` tested no operation on the cluster. With `sync-acls` it now requires Alter among the cluster's authorized operations, at the cost of one request.

**Open; no fix was attempted.** `TopicManager.reconcileSite` still creates copies after a failed ACL change.

**Test.** `SecuredDeploymentIT` runs `check` with `sync-acls` and only the ACLs of the documented table. `TopicReconciliationIT.copiesNoTopicWhoseDenialTheClusterRejects` is expected to fail.
