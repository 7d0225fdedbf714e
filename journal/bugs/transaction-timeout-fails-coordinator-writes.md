# A short transaction timeout made the coordinator's writes fail

**Found by** the brokers' logs in a run with one paused broker. **Fixed.**

**Symptom.** A position transaction took 14 s from its last offset to its marker. The coordinator logged `append transaction log ... aborting state transition` every 1.5 s.

**Cause.** `TransactionStateManager` uses a transaction's timeout also as the timeout of its appends to `__transaction_state`. With 1.5 s, a decision, an abort or a completion that replicated more slowly failed, and was appended again.

**Fix.** The timeout is at least 6 s, and 24 s [while transactions are slow](../position-standby-transactions.md).

**Cost.** If all workers die during a translation, [its offsets are unavailable](open-transaction-blocks-offset-fetch.md) for up to 16 s instead of 11.5 s, or 34 s on a slow broker.

**Test.** `TransactionTimeoutTest` checks the value. The simulated coordinator has no timeout for its appends, so only real brokers show the failure.
