# A copy can hold a part of a transaction

Open; no fix was attempted. Found by reading the documents, which promise atomicity only per partition.
If a site goes dark, the copies of one transaction's partitions can end before and after it. The rest arrives when the site returns.

Partition 0 has a committed record, partition 1's leader fails, and the whole site fails a minute later.

| History | Required result |
|---|---|
| The transaction wrote only to partition 0 | The record is copied (P2) |
| It also wrote to partition 1, which no worker has read | The record is withheld |

Every log that a worker can read is equal in both. A partition's log does not name a transaction's other partitions. Only `__transaction_state` does, until compaction,
and the documented ACLs allow neither reading it nor describing an application's transactions.
Even with that list, appends to two partitions are never atomic for `read_uncommitted`, and transactions at the target would duplicate their aborted attempts for it.

`OpenRecordBugsTest.copiesHoldAllOrNoneOfATransaction` is expected to fail.
