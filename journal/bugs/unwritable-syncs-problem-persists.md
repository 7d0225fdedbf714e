# `offset_syncs_unwritable` outlasted its cause

**Found by** the position simulation, in 1 of 5,000 seeds: the problem was still reported 24 s after all faults had ended.

**Cause.** Only a successful write cleared it. Progress is not retried, so a worker with nothing more to write to that partition kept it.

**Fix.** While the problem is reported, the worker appends an empty batch every 5 s.

**Test.** `SyncWriterTest`, which failed before.
