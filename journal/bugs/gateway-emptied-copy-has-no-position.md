# A copy without records has no position

Fixed. **Found by** an independent model's test with stock clients, in two forms.

**Symptom.** Retention had emptied a copy. A consumer with `auto.offset.reset=none` passed 50 unread records without an exception. A group that had read all got position 0 after a restart, and repeated the origin at the next switch.

**Cause.** A lookup took all its evidence from the records' headers. Without one, each offset was position 0, and each position was beyond the copy.

**Fix.** The workers convert such an offset from their offset map; an inexact result is a lower bound. A position below the exact end of the deleted records is out of range.

**Test.** `PositionEquivalenceTest.commitAndBoundsOfAnEmptiedCopyFollowItsLastRecord` and `unreadRecordsOfAnEmptiedCopyAreOutOfRange`.

**Cost.** One more query to the workers per lookup in such a copy.
