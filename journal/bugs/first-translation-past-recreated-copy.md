# A first translation is past the end of a copy that is recreated meanwhile

Open after an attempt. **Found by** `PositionSimulationTest`; see [the cause](rare-position-histories.md).

**Attempt.** A transaction with a group's first offset waited, after its commits and before its end, for metadata that confirmed the topic IDs. The expected failure in `TakeoverRaceTest` then passed.

It was not kept. Workers request that metadata at most every 0.2 to 1 s, and no group of an open transaction can fetch its offsets. Every new group would delay its whole shard in that way, and mass first commits already exceed P5.
That delay was not measured. The bug costs no record, because the new copy stays empty for longer than the wrong offset lasts.
