# `failover` was ready although the last run's position was unknown

**Found by** the position simulation, seeds 76518 and 95878 at fb9c3faa. Fixed.

**Symptom.** `failover` exited with 0, and the group repeated 23 to 45 records.

**Cause.** The last run's commits had a [stale leader epoch](stale-epoch-after-restart.md), and converted to an inexact lower bound. An earlier run's exact commit was further and won, and only the winner's exactness was reported.

**Fix.** `GroupInspector` also reports `inexact` if a winning commit of a later run is. The repeats themselves remain.

**Cost.** The next `failover` exits with 1 after an inexact trial beside a running group.

**Test.** `InexactRunTest`.

## A run that began earlier and ended later

**Found by** seed 47444 at 238b0221. It was not run on real processes.

**Symptom.** The inexact run had begun first, and went on after a short run at another site had stopped. `failover` exited with 0, and the group repeated 24 records.

**Fix.** `InexactRuns` also compares the times of the two runs' last commits. A site at which the group has stopped now exports that time when it learns that an inexact run has ended.

**Rejected.** Comparing with the start of the exact run, whose end is usually unknown. It passed the test, but after a rolling move from an inexact commit, every answer would be `inexact` until the next move.

**Cost.** One more version per such position. For up to 8 s after the exact run's last commit, its end is not exported, and the former answer remains. That stays open, and `failoverIsNotReadyDirectlyAfterBothRunsHaveEnded` is expected to fail.

**Test.** `InexactRunTest.failoverIsNotReadyIfItsRunOutlastedALaterOne` failed before.
