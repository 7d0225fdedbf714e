# A removed site's copies were exported after a loss of the catalog

**Found by** reading the journal.

**Symptom.** With North removed from the file and Harbor's catalog deleted, `north.orders` would be copied as `harbor.north.orders`.

**Cause.** Only the configured aliases and the catalog identified a copy.

**Fix.** A topic with a dot in its name is not exported for the first time while it has the two timestamp limits that only workers set, 2^63 − 2.
Origin headers were rejected as evidence: a retry topic has them too, and retention removes them.

**Test.** `TopicReconciliationIT.exportsNoCopyThatTheCatalogHasForgotten`

**Cost and limits.** A local topic with a dot whose configs were cloned from a copy is refused, with `topic_not_mirrored`. A copy that was last
updated by a6ff76c or earlier lacks these limits.
