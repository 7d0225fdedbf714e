# A state batch that took over 2 s to replicate was never confirmed

**Found by** 92 `OutOfOrderSequenceException` errors in the brokers' logs in a run with one paused broker. **Fixed.**

**Symptom.** Transactions waited for seconds to store their unclamped values. New versions wait for the same store.

**Cause.** The leader acknowledges a batch of `FencedPartition` before it is replicated. After 2 s the owner sent a retry, and forgot the first attempt. When it then read that attempt, it confirmed nothing, and wrote all keys again.
Meanwhile the broker rejected each retry with another record count, which was repeated at least twice a second.

**Fix.** The owner remembers the attempt that the leader has appended. While the leader has it, a retry follows only every 2 s.

**Cost.** None known.

**Test.** Both tests of `FencedPartitionTest` failed before.
