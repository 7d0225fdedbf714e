# `/ready?ignore=harbor` also left out a running North

Fixed. **Found by** an independent test of the operator's tools.

**Symptom.** With only the path from North to East cut, the answer at East was 200, and a move repeated 800 records.

**Cause.** An ignored peer counted as reachable, but was not asked whether North is dark.

**Fix.** Ignored peers are asked if no other is connected. Always asking them was rejected: one that does not answer would then block what another has confirmed.

**Test.** `DarkSiteConfirmationTest.ignoredPeerIsAskedIfNoOtherIsReachable`
