# `${site}` in an exclusion caused `config_mismatch`

**Found by** reading the code.

**Symptom.** Sites with the same file, and `exclude: ['${site}-local']`, had different digests.

**Cause.** The digests covered the expanded patterns.

**Fix.** They cover the unexpanded text of exclusions, rules and overrides. A file without the placeholder has the same digests as before.

**Wrong guess.** That every such report is false. A target applies its own `include` too, so `${site}-orders` mirrors nothing, and owners must be equal at all sites. Those are still reported.

**A second bug.** `check` without `--site` refused every pattern with the placeholder, which is no valid expression until it is expanded (`ConfigReaderTest.validatesAPatternWithTheSiteNameWithoutALocalSite`).

**Test.** `ConfigDigestsTest.siteNameIsAMismatchOnlyWhereSitesMustAgree`. **Cost.** None.
