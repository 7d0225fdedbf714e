# A restart after a quick move and a deletion was a conflict

**Found by** an independent check of client histories, in three of four runs under random faults.

**Symptom.** A group moved, was deleted at its new site within 10 s, and restarted there. Its former site kept the old offsets, and the third site took the lowest, until `failover` resolved the conflict.
In one run the positions were frozen for 88 s.

**Cause.** A deletion is final only where the group last ran, and covers only the runs that are known there. The site did not count as the last one after a round trip of under 7 s, or the former site's run arrived late.
The restart found no offset and took a new start ID, and two start IDs were always a conflict, although nothing showed that both sites had consumed at the same time.

**Fix.** `RestartResolver` stores when the group had last run before its deletion. A participant whose group has stopped exports the time of its last commit.
If none is more than 8 s later, and all continue the deleted offset, the restarted site supersedes them.

| Rejected on paper | Reason |
|---|---|
| A first commit below the other site's is a rewind | In all three runs the replay had passed that commit by then |
| Any restart after a removal supersedes | An accidental start at `latest` after a cleanup would move the real group forward |

**Cost.** `position_conflict` is reported until the other site answers, which takes up to 7 s after the last commit of an `assign()` consumer. Both sites must be upgraded. A deleted position stores about 20 more bytes.

**Tests.** `RestartWithoutOffsetTest.restartAfter*`. Four cases failed before; the fifth keeps the conflict with a run that goes on.
