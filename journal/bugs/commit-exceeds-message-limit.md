# A large group got no position under a lower message limit

**Found by** an independent test based on other replicators' bug reports.

**Symptom.** With `message.max.bytes=100000`, a group of 1,000 partitions had no offset at the target after 60 s.

**Cause.** Requests were split at a fixed 256 KiB, and rejected positions were retried together.

**Fix.** `RequestSizeLimit` halves the size after such a rejection, and the positions move to the next transaction.

**Rejected.** Reading the topic's config, which needs another ACL.

**Test.** `CommitRequestSizeTest`.

**Cost.** One transaction per halving, after each takeover of a shard.
