# An idle copy's truncation went unnoticed for 10 minutes

**Found by** reading the journal.

**Symptom.** A target that was restored without a change of its leader epoch lacked records, without a report, until the next append or idle scan.

**Cause.** Only a new leader epoch, an append or that scan made the owner read the copy.

**Fix.** After 10 s without an operation, the owner compares the high watermark with its known end every 10 s, and reads the log if they differ.
Checking only after a reconnection was rejected: an idle partition may have no connection to lose.

**Test.** `IdleCopyTest`

**Cost.** One `ListOffsets` per broker and worker every 10 s, which names the idle partitions. Not measured.
