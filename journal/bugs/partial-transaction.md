# A copy can hold a part of a transaction (unavoidable)

Found by reading the documents, which promise atomicity only per partition.
If a site goes dark, the copies of one transaction's partitions can end before and after it. The rest arrives when the site returns.

No replicator that reads stock brokers can have both P2 and atomic transactions. A link returns after an outage in which partition 0 got a committed record.
Partition 1 has lost its leader, and the whole site fails a minute later.

| History | Required result |
|---|---|
| The transaction wrote only to partition 0 | The record is copied in that minute (P2) |
| It also wrote to partition 1, which no worker has read | The record is withheld |

Everything that a worker can read is equal in both:

- A batch and a marker name a producer, but no other partition.
- `__transaction_state` names them, but is compacted to each producer's last transaction, and a worker may have been down until then. The documented ACLs do not allow reading it either.
- The end offsets and producer states of partition 1 need its leader.

So any rule treats both alike. Withholding means that one partition without a leader, or one paused topic, stops every transactional topic of the site, until retention loses their records.

Knowing the partitions would not suffice either. Appends to two brokers are never atomic for `read_uncommitted`, and transactions at the target would show it their aborted attempts as duplicates, which breaks P2 too.

`OpenRecordBugsTest.copiesHoldAllOrNoneOfATransaction` is expected to fail.
