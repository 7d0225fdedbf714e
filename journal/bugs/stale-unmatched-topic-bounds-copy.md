# Another site's outdated answer let a copy delete unread records

**Superseded.** Copies now [follow their origin's log start](../copy-retention.md), which closed this bug and removed the code and tests named below.

**Found by** an independent test of the fix in [bugs/seed-unbounds-copy.md](seed-unbounds-copy.md), once. A group left a topic unmatched at North and then subscribed to it
at East without a commit. East's copy kept its bound of 7 days. No release had this bug.

**Cause.** The scan for unread records ignored the union of all sites' unmatched topics.

**Fix.** It ignores the intersection over the sites that have had clients of the group. A site that does not answer, runs an earlier release or no longer knows the last subscription makes the seed count.

**Test.** `UnmatchedTopicsTest`; both cases failed with the union.

**Cost.** More seeds lift a copy's retention, as all did in a6ff76c: while any site is dark, for a stopped group after a takeover, and for a group that left a site before the topic existed.
