# The interceptor dropped the unread records of a gap

**Found by** an independent test of clients.

**Symptom.** A group passed records 10 to 109 unread at East, which had deleted them. It moved to Harbor, whose copy ended at 10. The interceptor dropped those records when they arrived, and North then passed them too.

**Cause.** The unclamped value was the checkpoint's position. A gap limited a translation only once the copy held its records.

**Fix.** The unclamped value ends at the first unread loss that the copy has not passed.

**Test.** `OriginHistoryMoveTest.recordFilterDropsNoRecordOfAGapInTheBacklog`.

**Cost.** The processed records after such a gap repeat, also if the origin has deleted the gap's records and they never arrive.
