# A forwarded origin header between two markers counts as a copied record

**Found by** a review of [forwarded-headers.md](../forwarded-headers.md). **[Fixed](forwarded-header-skips.md).**

**Symptom.** An idempotent application writes a record with an origin header to a copy, and only markers or compaction gaps surround it. If the offset map has evicted that part, a commit behind it converts too far.

**Cause.** `ProducerSelection` ranks the producers between two markers, and the foreign one is the only candidate.

**What a fix needs.** Released clients reject a header that is bound to its batch. The offset syncs would have to store the sinks' producer IDs, with a third verdict for older records, in the code from which a takeover resumes.

**Test.** `ForwardedHeaderTest.skipsNothingIfOnlyMarkersSurroundAForeignRecord`.
