# A copy can hold a part of a transaction

Open by design. Found by reading the documents. If a site goes dark, the copies of one transaction's partitions can end before and after it. The rest arrives when the site returns.

Each partition is copied by itself, by different workers, and without transactions, so that no record is duplicated for `read_uncommitted` consumers.
An origin's log does not name a transaction's other partitions either.
Appends to two partitions are never atomic for those consumers, so no fix exists for them. For `read_committed`, one would need a single owner for all partitions of a transaction, and their list from `__transaction_state`;
its aborted attempts would then break P2 at the other isolation level. No fix was attempted. `OpenRecordBugsTest.copiesHoldAllOrNoneOfATransaction` is expected to fail.
