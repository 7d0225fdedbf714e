# `check` passed without Write on transactional IDs

**Found by.** The independent test of commands: "No ACL is missing", and 0 of 100 records were copied.

**Cause.** The probe was `DescribeTransactions`, which needs only Describe.

**Fix.** The probe initializes an unused transactional ID.

**Remaining.** Absent topics are probed only for Create. The output says so.

**Test.** `TopicReconciliationIT.checkFailsIfTransactionalIdsMayOnlyBeDescribed`.

**Cost.** One entry in the transaction log, which expires.
