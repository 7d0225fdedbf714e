# A loss in a partition that was added during an outage was skipped at the third site

**Found by** an independent test of the core.

**Symptom.** North added a partition and deleted its first ten records while Harbor was cut off. A group then ran at Harbor, and East's offset passed those records, which East held.

**Cause.** Harbor's copy starts after them, and has no loss. Seeds counted as a group's earlier position only if the local log had deleted records.

**Fix.** In a copy that starts at `earliest`, a group's first commit gets a gap from the lowest inferred seed if that translates as raised.

**Rejected.** Doing so under `start: latest`, where the copy omits those records on purpose.

**Test.** `RaisedStartTest.thirdSiteKeepsTheRecordsThatTheCopyOfAnAddedPartitionNeverGot`. It first passed without the fix, because the simulated feed started at offset 0 and reported a loss.

**Cost.** One translation per first commit in a seeded partition.
