# A restore below the adopted end silently lost the origin's new records

Fixed. **Found by** an independent model's test of the runbooks, on real processes. Release 0.3.0 has it too.

**Symptom.** An origin was restored from a backup with 80 records, of which MirrorMaker 2 had copied 100. Producers wrote 60 more before the workers started. The copy never got the first 20.
An idle topic had no incident, and `failover` exited with 0 for a group that then skipped them.

**Cause.** Adopted records have no origin header. A subscription at their end named no last record, and the search after a divergence took all of them for common.

**Fix.** The origin now names its last record before an adopted end, and `AdoptedDivergenceSearch` looks for it among the adopted ones. If they never had it, or history IDs show a restore below them,
it bisects the origin's offsets for the last common record, and copying continues there with `origin_diverged`. The existing rule for a lost tail then makes the positions `diverged`.
A peer whose segment starts below its own adopted end offers that segment from its start to a target that the origin has not validated. It had continued such a target at the adopted end.

**Rejected.** Copying the whole origin again, which repeats every adopted record.

**Cost.** Each takeover of a partition without a record after its adopted ones takes three more round trips, and a local read of about 100 offsets. After a restore, one scan of all adopted records shows the first absence.
Each further probe needs another only if its record is not newer than all of them. No format changes.

**What remains.** A restore stays unnoticed if history IDs do not show it, and the last replacing record equals an adopted one, or the copy's retention or compaction may have removed it.

**Tests.** `RestoredAdoptionTest`. The reproduction passes with a snapshot and with a cold backup.
