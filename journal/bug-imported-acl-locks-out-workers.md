# An imported ACL locks the workers out of a cluster that allows everyone

Open after an attempt. Found by reading the documents, and shown on a broker. With `allow.everyone.if.no.acl.found=true`, the first ACL of a copy or group denies every principal without one, also the workers.
Access is only reduced, and the workers report the missing permission.

| Option | Result |
|---|---|
| Refuse the combination | Tried: `DescribeConfigs` returns null for the setting, because Kafka treats an authorizer's configs as sensitive. A superuser without ACLs looks the same to itself. |
| Import nothing for a resource without ACLs | It would open a restricted topic's copy to everyone. |
| Also grant the workers access | No request returns the caller's principal. |

Workers that have the [documented ACLs](../docs/security.md#acls) are not affected.
`TopicReconciliationIT.importedAclLeavesTheWorkersAccessInAClusterThatAllowsEveryone` is expected to fail.
