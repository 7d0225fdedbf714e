# A restore that undid a recreation copied the first topic again

**Found by** an independent test of the operator's tools: both copies got 1,000 of 1,000 records again, with only `origin_recreated`.

**Cause.** A sink keeps one origin position, and took any other topic ID for a new topic.

**Fix.** If the offset map has a segment with that ID, the sink starts a segment at its end, and the origin validates that position like any other. A shorter or rewritten log
is then an ordinary divergence. The divergence search, the gap search and `verify` assumed that a topic's segments are adjacent, and now step over the other topic.
The first change only reported `duplicate_records`; that report is gone.

**Tests.** `RestoredOriginTest` (10 of its 12 new cases), `OriginGapTranslationTest.restoreThatUndoesARecreationRepeatsAndSkipsNothing` and
`CopyVerifierIT.findsNoDifferenceIfARestoreUndidARecreation` failed without the fix. The reproduction now has no duplicate. The seeded simulations do not generate this fault.

**Cost and limits, from reading.** One more subscription. The map keeps 16 segments, so an older topic is still copied again. A group whose last record belongs to the
undone topic starts at the restored origin's log start if it moves there.
