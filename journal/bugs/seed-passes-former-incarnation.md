# A seed passed the former incarnation of a recreated topic

**Found by** an independent test of the core.

**Symptom.** A new group ran on a copy that held two incarnations of its origin. After a move it skipped the 10 records of the first in an uncommitted partition, even with `earliest`.

**Cause.** A seed was offset 0 of the current incarnation, in the form of a commit at the origin. That translates to the start of a copy's last segment.

**Fix.** A seed that is made on a copy has the form of a commit on a copy that has passed no gap, and so stays before all earlier segments. Stored seeds are converted when their shard loads.
A seed that the origin makes is unchanged, because its group could not have read the former topic there.

**Test.** `GroupLifecycleTest.seedInACopyHasPassedNoFormerIncarnation` checks the exported form; the reproduction against brokers showed the skip and passes now.

**Cost.** Each stored seed in a copy is exported once more after an upgrade.
