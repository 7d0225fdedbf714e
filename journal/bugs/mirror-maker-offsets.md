# Offsets that MirrorMaker 2 had synced moved a group at its source

**Found by** the independent test of site life cycles, and that of the operator's tools.

| Trigger | Result | Cause |
|---|---|---|
| Migration, rollback and migration | The group fell from 1,110 to 610 | The synced commit counted as a reset. Among foreign records, it converted to the last copied one. |
| A reset at the source, then the first migration | The group jumped from 100 to 1,000 | MirrorMaker 2 never lowers a synced offset, and the furthest commit won |

**Fix.** A replayed forward commit without members or a leader epoch, in an adopted copy, is discarded if the record before it was not copied by a worker. A commit of that form
from before the adoption is marked `foreign`, and loses against any other site's commit.

**Rejected on paper.** Counting the first as an advance: it converts to the copy's end, which a lagging group has not reached. Discarding the second: a group that ran only
at that site, without leader epochs, would have no position elsewhere.

**Tests.** `CommitClassificationTest.commitOfMirrorMakerDuringARollbackMovesNoSite` and `offsetThatMirrorMakerSyncedBeforeTheAdoptionMovesNoGroupForward`.

**Cost.** One field in a version. In an adopted copy, an operator's forward reset is lost if no worker runs and the offset follows a marker or a foreign record.
