# A former site stayed behind, and was ready, after a restore that undid a recreation

**Found by** an independent test of the core.

**Symptom.** A group read a topic and its successor at East. North was restored to the middle of the first topic, and the group continued there. East kept its offset and answered `ready`, although 60 records repeated.
Harbor fell back before the lost tail.

| Cause | Fix | Test |
|---|---|---|
| A commit at the origin did not inherit how far the group had read its current topic before the recreation | It inherits that position, up to the first unread loss | `OriginCommitGapTest.commitAfterARestoreThatUndoesARecreationPassesOnlyTheReadPartOfTheLostTail` |
| A move was `inexact` only if a checkpoint that a gap had lowered had a higher offset in the same topic | Also if it is of a later run, in a topic that the selected one has not read, or in the replacement of its tail | `OriginHistoryMoveTest.formerSiteThatAGapKeepsBehindALaterRunIsNotReady` |

**Cost.** One more gap in such commits. Some moves that were `ready` are `inexact`.
