# `verify` rejected a correct copy after a restore had undone a recreation

**Found by** an independent model's test of the restore runbook.

**Symptom.** It reported each record of the lost tail as different, and omitted the copy from those that must not be deleted.

**Cause.** At a change of the topic ID, the unmatched records became differences, before the copy's later records of that topic were seen.

**Fix.** Records of a former topic ID are unmatched only if the origin has that topic again, so they count as a lost tail. Their offsets are compared again, so a missing replacement remains a difference.

**Test.** `PartitionComparisonTest`.
