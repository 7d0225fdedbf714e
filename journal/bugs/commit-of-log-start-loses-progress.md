# A commit of a copy's log start did not advance the other sites

**Found by** the trace of an expected failure in `RaisedStartTest`.

**Symptom.** A lagging application deletes its copy's records directly after each commit. The other sites stayed one or more commits behind, although the checkpoint was marked exact.

**Cause.** A conversion looks for the last record below the offset. That record was deleted, and the offset map had evicted its range, so the position was the end of an older range.

**Fix.** Such a commit takes its position from the header of the first retained record.

**Test.** `RaisedStartTest.deletionOfExpiredRecordsDirectlyAfterEachCommitHoldsNoSite`.

**Cost.** At most one more read of headers for a commit of exactly the log start.
