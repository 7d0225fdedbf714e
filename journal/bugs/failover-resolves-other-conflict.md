# `failover --from` resolved a conflict between other sites

**Found by** the independent test of commands.

**Symptom.** `failover --from harbor --to east --group '.*'` resolved a conflict between North and East. The group that ran at North skipped 700 records at its next restart.

**Cause.** The command dropped the summaries of other sites, and took the empty list of active sites for "stopped everywhere". The same happened without `--from` when a site missed one query.

**Fix.** `FailoverAssessment.findResolvableGroups` reads all summaries. It resolves only a conflict among the source and the target, of a group that runs at no third site.
A group counts as stopped only if each site of the conflict has answered or is dark. The command does not wait for a conflict that it will not resolve.

**Tests.** `FailoverEvidenceTest.leavesAConflictOfASiteOtherThanTheSourceAndDoesNotWaitForIt` and `leavesAConflictWhoseRunningSiteStopsAnswering`.

**Cost.** A conflict among three sites needs a `failover` without `--from`.
