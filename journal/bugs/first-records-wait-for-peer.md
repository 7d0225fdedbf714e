# Two empty copies waited for each other

**Found by** an independent test of limits.

**Symptom.** The first records of 53 of 160 new partitions took 16 to 19 s.

**Cause.** An empty copy asks its peer before it starts. The peer delayed its answer until it had appended the queued records that the origin might have lost, and counted every record as such.
Both sites had queued the first record, and neither could append it without the other's answer.

**Fix.** The request says where the origin starts. Only records before that offset delay the answer, because the origin sends the others itself.

**Cost.** None.

**Test.** `CopyStartTest.twoEmptyCopiesDoNotWaitForEachOther`
