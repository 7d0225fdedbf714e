# A seed in a further origin froze the other sites

**Found by** the position simulation, seed 3867 at a7e22d74.

**Symptom.** An `assign()` group first committed one origin of a topic, and then a second, whose copy had deleted old records. The other sites stayed at the second's log start.

**Cause.** The group's own site had seeded that origin for the other sites only. `CommitConverter` took it for a seed that any site infers, and so for a move onto a [raised start](raised-start-passes-records.md).

**Fix.** Like a subscription's seed, a remote-only one shows that the group ran there.

**Test.** `RaisedStartTest.seedOfAFurtherOriginAtTheGroupsOwnSiteHoldsNoSite`; it failed before.

**Cost.** None known.
