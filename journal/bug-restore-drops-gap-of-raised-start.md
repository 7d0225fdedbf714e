# A commit at a restored origin passes the gap of a raised start

**Found by** an independent test of fixes, on dd9a74cc; fb9c3faa has it too. Open. No fix was attempted.

**Symptom.** A group reads records 0 to 19 at North, which is then backed up and gets records 20 to 29. Harbor deletes up to record 28, and the group reads 29 there.
North is restored and gets records 30 to 59. The group reads 30 to 41 at Harbor, and East correctly stays at record 20.
It then reads them at North, and East advances to 42, although it holds the unread records 20 to 28. `failover --to east` is `ready`.

**Cause.** Not traced. An unchecked guess: Harbor's checkpoint has passed the lost tail, and shortens the gap of North's commit without regard to its own gap.
The copies had found the divergence before the commits.

**Test.** `OpenOriginHistoryBugsTest.commitAtARestoredOriginKeepsTheGapOfARaisedStart` is expected to fail; its control without the trigger passes.
