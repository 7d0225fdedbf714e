# Without Alter on the cluster, a revoked principal still reads the records that a copy has

`check` now refuses this state; the workers still run in it. **Found by** a review of [the proof](../copy-access.md#acls) that it was unavoidable.

**Cause.** Only an ACL or a deletion ends that access. The documented ACLs allow neither a denial, nor should a mistaken revocation empty a copy. `check` passed nevertheless.

**Change.** With an authorizer and without Alter, `check` fails until the file accepts the risk `readable-copies`.

**Rejected.** Withholding every new copy until the workers have Alter. It stops each deployment that has exactly the documented ACLs, and Alter lets the workers grant themselves anything, which an operator may rightly refuse.

**Test.** `SecuredDeploymentIT` runs `check` with and without the accepted risk.
