# `failover` was ready although the last run's position was unknown

**Found by** the position simulation, seeds 76518 and 95878 at fb9c3faa. Fixed.

**Symptom.** `failover` exited with 0, and the group repeated 23 to 45 records.

**Cause.** The last run's commits had a [stale leader epoch](bug-stale-epoch-after-restart.md), and converted to an inexact lower bound. An earlier run's exact commit was further and won, and only the winner's exactness was reported.

**Fix.** `GroupInspector` also reports `inexact` if a winning commit of a later run is. The repeats themselves remain.

**Cost.** The next `failover` exits with 1 after an inexact trial beside a running group.

**Test.** `InexactRunTest`.
