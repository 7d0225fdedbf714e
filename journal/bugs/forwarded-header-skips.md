# A forwarded header could make a translation skip records

**Found by** reading the documents, and shown in `ForwardedHeaderTest`.

**Symptom.** An application republished a record, with its origin header, into a copy. With only markers around it, a position was translated past unread records.

**Cause.** A header search ranked unidentified producers by epoch and batch count, and took the best for the sink.

**Fix.** A batch counts as copied only with [a proof about its producer ID](../forwarded-headers.md#proofs-instead-of-a-ranking). Without one, a translation stops before it.
Snapshots of the offset map list the sinks' producer IDs.

**Failed attempt.** Writing a snapshot at once for each new producer ID made 8 more of 1,000 position seeds fail, and one conversion in a compacted copy inexact. The cause was
not traced. The ID now waits for the next snapshot, and the stored last record has it meanwhile.

**Test.** `ForwardedHeaderTest`

**Cost.** A few fetches per unknown producer. Maps of a6ff76c list no IDs: where a backfill's marker and producer state are gone and no mapped record adjoins,
a position in it now repeats that backfill, and is reported as inexact.
