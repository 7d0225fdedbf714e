# `reset-offsets` stopped at an open transaction

**Found by** an independent test of commands, as a lead.

**Symptom.** The group received the records from the start of an open transaction, although they preceded the requested time.

**Cause.** The search used `read_committed`, so the log ended at the last stable offset.

**Fix.** It uses `read_uncommitted`. The offset may then name an aborted record, which a consumer passes.

**Test.** `ResetOffsetsIT.passesTheEarlierRecordsOfAnOpenTransaction`

**Cost.** None.
