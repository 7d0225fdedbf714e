# An unchanged commit at a restored origin rewinds the other sites

**Found by** an independent test of fixes, on 0ee4ea77; fb9c3faa has it too. Open. No fix was attempted.

**Symptom.** A group reads 40 records at North, which is then restored to 20. The group restarts there, commits 20, and then reads 100 new records.
A move to East is `diverged`, and repeats 120 records. Without the unchanged commit, it repeats none.

**Cause.** Not traced.

**Test.** `OpenOriginHistoryBugsTest.copyFollowsAGroupThatFirstCommitsItsRestoredOffset` is expected to fail; its control without the trigger passes.
