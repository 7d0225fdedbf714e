# A copy without records has no position

Fixed. **Found by** an independent model's test with stock clients, in two forms.

**Symptom.** Retention had emptied a copy. A consumer with `auto.offset.reset=none` passed 50 unread records without an exception. A group that had read all got position 0 after a restart, and repeated the origin at the next switch.

**Cause.** A lookup took all its evidence from the records' headers. Without one, each offset was position 0, and each position was beyond the copy.

**Fix.** The workers convert such an offset from their offset map; an inexact result is a lower bound. A position at or before the last deleted record is out of range.

**A regression of the fix,** found by an independent model's test: it first compared with the end, which follows the origin's last marker, so a consumer that had read all of a transaction got an error.
The gateway now steps back to the last offset whose conversion is below the end. Behind over 16 markers of the copy it finds none, and gives no error. For a consumer that has run through the expiry, `endOffsets` can be above its position until the next record.

**Test.** `PositionEquivalenceTest.commitAndBoundsOfAnEmptiedCopyFollowItsLastRecord`, `unreadRecordsOfAnEmptiedCopyAreOutOfRange` and `positionBeforeAnOriginsLastMarkerIsTheEndOfAnEmptiedCopy`.

**Cost.** Usually two more queries to the workers per lookup in such a copy.
