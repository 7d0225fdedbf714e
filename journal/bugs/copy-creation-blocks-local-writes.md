# Creating many copies blocks local writes

Fixed in part. **Found by** [a control with and without workers](../local-writes.md#the-loads-start) on separate machines.

**Symptom.** When applications created 3,000 partitions at each site, their first writes took up to 24 s and their transactions 36 s. Without workers, they mostly took 2 to 6 s.

**Cause,** inferred from the timing. The workers created 2,000 replicas per broker within 2 s, and fenced them at once. Opening a log and its first append occupy the threads that also replicate the applications' writes.

**Fix.** `CreationPacer` creates at most 100 replicas per broker at a time, and waits until their leaders answer. After 1 s it leaves the rest to the next cycle, so it also delays no ACL for longer than one batch.

**Cost.** The last of 6,000 copies started 13 to 23 s later on nine brokers. One topic is still created whole, whatever its size. Two of nine paced starts still had a write of over 10 s, against seven of nine before.

**Tests.** `CreationPacerIT`.
