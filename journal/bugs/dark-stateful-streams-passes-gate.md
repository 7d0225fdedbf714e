# A stateful Streams application passed the start gate while its site was dark

**Found by** an independent test of clients.

**Symptom.** With the recommended exclusion of changelogs, `/ready?group=` was 200, and the application counted 1 instead of 1,001.

**Cause.** Only the source knows its excluded topics, and it reported them only in answers to queries.

**Fix.** The committing site marks the checkpoint's version, which the other sites store. Treating every Streams application of a dark site as stateful was rejected, since it would stop the stateless ones.

**Test.** `FailoverEvidenceTest.streamsApplicationWithAnExcludedChangelogIsStatefulWhileItsSiteIsDark`

**Cost and limits.** One field per version. A group that has not committed since the upgrade has no mark.
