# A crash or a replay removed a gap from the offset map

**Found by** `TranslationSimulationTest`, whose oracle exempted it.

**Symptom.** Positions passed records of a lost tail or a retention loss that the group had not read: one to four records in 31 of 20,000 seeds.

**Causes and fixes.** Removing the exemption showed three.

| Cause | Fix |
|---|---|
| The sink appended before the gap was stored, and crashed. The headers showed only an offset jump. | It waits until its index has the snapshot, for at most 15 s. |
| A replay of headers after a leader change or truncation of the copy dropped the stored gaps of that part. | `OffsetMapBuilder.restoreGaps` keeps those that fit the next record. |
| A loss and a recreation at one copy offset were listed in the wrong order, so the loss counted as read. | `GapSearch` applies a topic's end after its other gaps. |

**Tests.** `StoredGapTest`, `OriginGapTranslationTest`, `TranslationSimulationTest`. The simulated sink now waits as the real one does. The exemption covers only divergences before a power loss
or a timed-out wait; 50,000 seeds passed with it.

**Cost.** Copying a partition pauses for up to 0.5 s at each divergence or loss, or 15 s while its sync partition is unavailable.

## Power loss

A power loss can remove the snapshot and keep the later records. Each snapshot with a new gap therefore also goes to `__sitemirror.offset-gaps`, which has `flush.messages=1`, and the sink waits for both.
That setting on the syncs themselves would flush 32 partitions five times per second. `TranslationSimulationTest` no longer exempts power losses. No real power loss was tested.

**Test.** `GapDurabilityTest.divergenceSurvivesAPowerLossOfTheSyncs`, a former expected failure.

**Cost.** One more internal topic. While it is unavailable, a new worker stores no syncs for 15 s, and a sink pauses for 15 s at a gap. If the syncs are deleted while no worker runs, a takeover reads all headers since the last gap.

**Failed attempt.** A replay started a segment wherever a header had both a later leader epoch and an offset jump. That test then stopped at the segment's start, offset 1 instead of 5, and a correct map
got a false gap. Any clean election next to a transaction marker would do the same. Without its exemption, `TranslationSimulationTest` still skipped a record in seed 950 of 1,000.
