# After a recreation, one site's manual retention spread to the other site's copy

Fixed. **Found by** an independent model's test of the fix of [refilled-copy-compacts-former-topic](refilled-copy-compacts-former-topic.md), which caused it.

**Symptom.** East's operator set `retention.ms=-1` on its copy. After a recreation of the origin, Harbor's copy got that value too, and kept records that its origin had deleted. Nothing was lost.

**Cause.** Once a copy had a former topic's records, `FormerTopicFinder` offered the peers all its kept limits. The catalog did not say whether a kept limit was an operator's or a former topic's.

**Fix.** The entry of the kept limits also has the part that former topics need: their own limits at the recreation, and those that peers have offered. Only that part is offered.

**Cost.** Two fields of the entry, which release 0.3.0 ignores. All limits of an entry without them, or of a copy whose catalog entry was lost, count as a former topic's, because that retains records.

**Test.** `CopyConfigsTest.operatorsRetentionIsNoFormerLimit`.
