# Two round trips caused a false conflict

**Found by** the independent test of positions. The other sites stayed at 201 while the group reached 1,300.

**Cause.** Starts at another site counted as evidence although no consumer ran locally.

**Fix.** A start counts only beside a local consumer, and the departure of the last member clears the evidence.

**Test.** `GroupLifecycleTest.roundTripsWithAnIdlePartitionCauseNoConflict`

**Cost.** None known.
