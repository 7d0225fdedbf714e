# A commit among adopted records did not reach the origin

**Found by** an independent test of fixes.

**Symptom.** East adopts 200 records from MirrorMaker 2. A group commits 10 at North, moves to East and commits 60. North stayed at 10, East returned to 10, and a failback repeated 50 records.

**Cause.** Until the origin has located it, the commit converts to origin offset 0. `TranslationSelector` dropped that checkpoint as passed by North's, whose translation replaced the commit
as soon as the member had left. Only a commit that is still in place is advanced by the origin's answer.

**Fix.** A site's own commit among adopted records stays a candidate, and is compared by its local offset.

**Wrong guess.** That the leader epoch -1 of the located position kept it from being ordered.

**Tests.** `OriginHistoryMoveTest.commitAmongAdoptedRecordsReachesTheOriginAfterAMove` and `commitAmongAdoptedRecordsIsKeptWhileTheOriginIsUnreachable`.

**Cost.** None found.
