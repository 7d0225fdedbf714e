# A commit among adopted records does not reach the origin

**Found by** an independent test of fixes, on 742bcec7 and 0ee4ea77; fb9c3faa gives the same verdict. Open. No fix was attempted.

**Symptom.** East adopts 200 records from MirrorMaker 2. A group commits 10 at North, moves to East and commits 60. North stays at 10, and East returns to 10 within 20 s.
`failover --to north` is `ready` and reports no repeats, but the group repeats 50 records. A group without the commit at North translates correctly.

**Cause.** Probable, from reading the code: the located position has leader epoch -1, so `Checkpoint.isAtOrAfter` does not order it after North's commit.

**Test.** `OpenOriginHistoryBugsTest.commitAmongAdoptedRecordsReachesTheOriginAfterAMove` is expected to fail; its control without the trigger passes.
It needs a member that leaves directly after its commit. One that stays for 1 s translates correctly, so the leader epoch alone does not explain the loss.
