# `reset-offsets` stopped at an open transaction

**Found by** an independent test of commands, as a lead.

**Symptom.** The group received the records from the start of an open transaction, although they preceded the requested time.

**Cause.** The search used `read_committed`, so the log ended at the last stable offset.

**Fix.** It uses `read_uncommitted`. The offset may then name an aborted record, which a consumer passes.

**Test.** `ResetOffsetsIT.passesTheEarlierRecordsOfAnOpenTransaction`

**Cost.** None.

## In a copy

An independent test showed the same in a copy: its end counts as complete while an origin transaction holds back earlier records, and the group received 801 of them.

**Fix.** A digest request can ask for high watermarks. `OpenTransactionWaiter` waits until the last stable offsets have reached them, and the copies must then be complete as of that moment.

**Wrong guess.** That "complete until the requested time" suffices if no transaction is open now. One that was open at that time and has ended since releases records that a lagging copy lacks.
Exempting times more than 15 minutes before that was rejected, because brokers can raise `transaction.max.timeout.ms`.

**Tests.** `ResetOffsetsIT.refusesTheEndOfACopyUntilTheOpenTransactionOfItsOriginHasEnded`, `OpenTransactionWaiterTest`

**Cost.** A reset to the end of a copy needs `--allow-incomplete` in a backlog, with a dark or earlier origin, and if a transaction with only later records stays open for 10 s.
