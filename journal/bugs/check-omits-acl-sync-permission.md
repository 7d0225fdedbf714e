# `check` passes without the ACL that `sync-acls` needs

Fixed. **Found by** an independent test of the operator's tools.

**Symptom.** Without Alter on the cluster, `check` printed "No ACL is missing". The worker then reported `acl_sync_failed`, and copied 100 records of a topic whose denial it could not create.

**Cause and fix.** `PermissionCheck` tested no operation on the cluster. With `sync-acls` it now requires Alter among the cluster's authorized operations, at the cost of one request.

**Second cause and fix.** The result of the ACL step did not reach the step that creates copies. A copy is now neither created nor written, with `copy_awaits_acls`, while one of its denials is missing,
or a grant that would be its first ACL, since a cluster can allow everyone. The catalog stores that decision, so it outlasts a leader change while the origin is dark.
The origin had the same mistake: it exported topics although it could not read its ACLs. It now says so, and targets create no new copy; existing ones continue.

**Rejected.** Marking such a copy as not exported: `failover` would disregard it like a deleted topic. A paused copy counts towards lag.

**Cost.** A site whose workers cannot import ACLs no longer receives restricted topics. One field each in the catalog and the export.

**Test.** `SecuredDeploymentIT` runs `check` with `sync-acls` and only the ACLs of the documented table. `TopicReconciliationIT.copiesNoTopicWhoseDenialTheClusterRejects`, `pausesACopyWhoseNewDenialTheClusterRejects`,
`createsNoCopyWhileItsOriginCannotReadItsAcls` and `SinkTaskTest.copyStaysEmptyWhileItsAclsAreMissing`.
