# `reset-offsets` stopped at an open transaction

**Found by** an independent test of commands, as a lead.

**Symptom.** The group received the records from the start of an open transaction, although they preceded the requested time.

**Cause.** The search used `read_committed`, so the log ended at the last stable offset.

**Fix.** It uses `read_uncommitted`. The offset may then name an aborted record, which a consumer passes.

**Test.** `ResetOffsetsIT.passesTheEarlierRecordsOfAnOpenTransaction`

**Cost.** None.

**Open.** An independent test showed the same in a copy: its end counts as complete while an origin transaction holds back earlier records, and the group received 801 of them.
Not attempted. The command would need the origin's high watermark, which no request returns. Running it at the origin is exact.
