# `check` passed without any ACL on the mirrored groups

**Found by** an independent test of the operator's tools: "No ACL is missing", and no position was imported.

**Cause.** The only probed group was `permission-check`, and only if `groups.include` matched it. The probe also needed only Describe.

**Fix.** Each pattern of `groups.include` gives sample IDs. The probe removes an unknown member, which needs Read and changes nothing.
A pattern with character classes or groups gives no sample, and a warning names it. Listing the site's groups cannot help: brokers omit those without an ACL.

**Test.** `SecuredDeploymentIT.checkNarrowedGroups`, on the oldest and the newest supported broker. **Cost.** One request per sample ID.
