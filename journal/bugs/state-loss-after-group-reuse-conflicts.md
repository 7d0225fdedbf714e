# A loss of state lowered a group that had been deleted and reused

Fixed. **Found by** an independent test of position fixes.

**Symptom.** The group returned to the site of its restart, which had lost its state. It was then in a conflict, or lowered from 14 to 7.

**Cause.** The replay derives the restart without the other sites' versions and without the seeds, so its version differs from the one that the site had exported.

| The replay | Effect | Fix |
|---|---|---|
| Leaves the deleted run as a retired checkpoint, which seemed to confirm the next translation | Lowered | Such a checkpoint confirms nothing |
| Lacks the restart's rewind, and its run can be one second lower. That looked like a restore from before the rewind. | Lowered | A run with the restart's start ID cannot precede it |
| Takes a commit for a new start that had continued a seed, or a removal that was still pending | Conflict | A start that precedes an exported run takes that run's earlier start ID. A seed's start ID is no longer ahead of the clock. |
| Adopted the translation, because its only checkpoint was retired | Conflict | It waits for the first import |
| Translated that retired checkpoint while the other sites were unreachable | Raised from 50 to the deleted run's 200, a skip | It is not translated over a later translation |

**How the last four were found.** A first fix passed its test and failed on real processes, because that test had one partition and 2 s between the deletion and the restart.
A second topic and shorter pauses made 89 of 864 scripted variants fail.

**Tests.** `StateLossTest.reusedGroupKeepsItsProgressAfterTheLossOfTheState`, and `ReusedGroupStateLossTest`, of whose 7 cases 6 failed before.

**Still a conflict.** Without state, a first commit where the group had no offset, or one whose predecessors were all compacted, equals an independent start. That holds with or without a deletion.

**Cost.** None.
