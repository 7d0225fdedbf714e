# An imported ACL locked the workers out of a cluster that allows everyone

**Found by** reading the documents, and shown on a broker.

**Cause.** With `allow.everyone.if.no.acl.found=true`, the first ACL of a copy or group denies every principal without one, also the workers.

**Fix.** Before it imports an ACL, the leader grants its own principal the documented operations on the same pattern. The catalog marks these grants as imported,
so they are never exported, and are deleted with the pattern's last import. There is no grant if an operator's ACL covers the pattern, or if the cluster, the catalog,
`__consumer_offsets` and the workers' group all have one: the operator then manages the workers' access.

| Option | Result |
|---|---|
| Refuse the combination | Tried: `DescribeConfigs` returns null for the setting, because Kafka treats an authorizer's configs as sensitive. |
| Import nothing for a resource without ACLs | It would open a restricted topic's copy to everyone. |
| One grant on the prefix `ORIGIN.` | It would close every unrestricted copy to its consumers. |
| Derive the principal from the credentials | The brokers' mapping rules are unknown. |

**Wrong guess.** "No request returns the caller's principal." A refused `CreateDelegationToken` does, in the brokers of 3.9.1 and 4.4.0. `PrincipalLookup` names an invalid renewer, so it is always refused.

**Test.** `TopicReconciliationIT.importedAclLeavesTheWorkersAccessInAClusterThatAllowsEveryone`, which failed before.

**Two regressions**, found by an independent test of this fix (`WorkerGrantsTest`):

| Symptom | Correction |
|---|---|
| Workers without authentication granted `User:ANONYMOUS` access from every host. A client that the origin refused read 100 of 100 records of the copy. | No grant to that principal, or to one that an import restricts by host. |
| The operator later created the documented ACLs. Those that equalled a grant were revoked with it, and copying stopped. | Once an operator's ACLs cover the pattern or the workers, a grant stays. |

**What remains, and why.** Such workers are locked out until they have their ACLs. An authorizer decides by principal and source address alone, so every ACL that admits
these workers admits each client with the same pair. A group description would reveal the workers' address, but not who else has it or will get it: a client on the same host, behind the same NAT, or in a later pod.
A site where the workers own the address and one where they share it give equal answers to every request. A grant leaks the copy at the second, and omitting the import leaks it at both. Only the operator can tell them apart.
`WorkerGrantsTest.keepsTheAccessOfUnauthenticatedWorkers` is expected to fail.

**Cost and limits.** Six ACLs per imported topic pattern and one per group pattern, also for workers that are superusers, who look the same to themselves.
One refused request per leader. All workers of a site need the same principal.
