# The age was too low after an aborted translation

**Found by** a [review of test changes](../test-change-review.md).

**Symptom.** The reported age passed a commit whose unclamped position the target had not stored yet.

**Cause.** The transaction after an abort omits clamped positions, and its success advanced the age for all.

**Fix.** An aborted write keeps its unclamped value if that only advances an earlier one, and nothing has happened to the position. For a clamped position, that is what the age measures.
Retrying such writes at once was rejected, because arriving groups would then abort every transaction in a backlog.

**Test.** `UnclampedPositionTest.reportedAgeCoversTheUnclampedPositionAfterAnAbort`. Its first two versions passed without the fix; the error showed once the retry was slowed down.

**Cost.** None. The committed offset still follows the copy one transaction later.
