# `verify` failed for a correct copy once its `start` rule was removed

**Found by** an independent test of commands.

**Symptom and cause.** It named every record before the copy's start as missing, because it took the start from the current rule.

**Fix.** The leader marks the copy's catalog entry while a rule sets another start than `earliest`. The mark lasts until the copy is recreated.

**Test.** `CopyVerifierIT.acceptsALateStartWhoseRuleWasRemoved`, `CopyHistoryTrackerTest`

**Cost and limits.** One catalog field. A rule that was removed before the upgrade left no mark. A rule that is added later also ends the check of the copy's first records.
