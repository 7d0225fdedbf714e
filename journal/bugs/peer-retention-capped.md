# A copy deleted what a cut-off site lacked, long before `peer-retention`

Fixed. **Found by** an independent test of records.

**Symptom.** Harbor was cut off while North's retention deleted 250,000 records. East kept only the last 100,000 beyond the deletion delay, and reported nothing. No site had the other 149,999.

**Cause.** `TrimPlan` held at most as many offsets for a peer as the copy held anyway, or 100,000. That guessed at a full disk, and the manual did not mention it.

**Fix.** The count applies only to a copy on a disk that its broker reports below `replication.min-free-disk-percent`. Each such deletion is the incident `peer_retention_shortened`. Without an answer from the brokers, the copy retains.
The default fell from 25 to 10, because a disk that is three quarters full is in normal use.

**Cost.** During an outage, the copy of a topic with one hour of retention can reach 26 hours of records. One `DescribeLogDirs` per round, only while a copy exceeds the count.

**Test.** `CopyTrimmerIT.keepsAnyNumberOfOffsetsForAPeerUntilADiskIsFull`.
