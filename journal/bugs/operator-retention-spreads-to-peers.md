# After a recreation, one site's manual retention spreads to the other site's copy

Open, and not tried. **Found by** an independent model's test of the fix of [refilled-copy-compacts-former-topic](refilled-copy-compacts-former-topic.md), which causes it.

**Symptom.** East's operator set `retention.ms=-1` on its copy. After a recreation of the origin, Harbor's copy got that value too, and kept records that its origin had deleted. Nothing is lost.

**Cause.** Once a copy has a former topic's records, `FormerTopicFinder` offers the peers all its kept limits. The catalog does not say whether a kept limit is an operator's or a former topic's.

**Why the fix stays.** Without it, a refilled copy loses records. A correction needs the former topic's limits as a catalog entry of their own.

**Test.** `CopyTrimmerIT.offersPeersNoOperatorsLimitAfterARecreation` is expected to fail.
