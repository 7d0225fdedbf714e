# `verify` advised deleting records that only the copy held

**Found by** a review of the code against the documents.

**Symptom.** After `origin_diverged` the kept records were differences, and the printed fix was to delete the copy. After a change from `compact` to `delete`, compacted records were differences too.

**Cause.** The old history was compared with the new one, and compaction was judged by the current policy.

**Fix.** Mismatches since the last identical record stay undecided. They are a lost tail if the copy then returns to those offsets, continues in a later epoch, or ends beyond the origin.
A return to an identical record in the same epoch remains a repeat. Each end reports offsets that are absent from its log, which only compaction causes.
A stored "was compacted" flag was rejected, since it would excuse every superseded record for good.

**Test.** `CopyVerifierIT`

**Limits.** An aborted batch hides the compacted offsets after it in the same fetch, and a restore looks like a repeat once the origin has deleted the range. Both give a false difference, not a false success.
