# A site is ready while an open transaction withholds a position

Fixed. **Found by** an independent test of clients.

**Symptom.** A site went dark during an application's offset transaction. After its return, `/ready` answered 200, and the group repeated all 1,010 records that it had processed elsewhere.

**Cause.** An open transaction makes a position active, and active positions counted as current.

**Fix.** A position that differs from its translation, and that only an open transaction protects, is the problem `position_withheld`. `/ready` waits for it unless `accept=withheld` is given.

**Rejected.** Counting it in the checkpoint age would let one application's transaction throttle a site's backlog, and no parameter could accept it.

**Test.** `StartGateTest.reportsAPositionThatAnOpenTransactionWithholds`, `ReadinessTest.waitsForWithheldGroupsUnlessTheyAreAccepted`.

**Cost.** After a site's return, `/ready` can wait for an application's `transaction.timeout.ms`.
