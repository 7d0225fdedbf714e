# A position stopped after a recreation, although the group had read every record

**Found by** an independent test of the core.

**Symptom.** Harbor lacked the last ten records of a recreated topic. A group read them at East and moved to Harbor. East's offset then stayed where it was.

**Cause.** Each commit at Harbor has the gap from its copy's end. Another site's checkpoint could cancel only a retention loss.

**Fix.** `ConvertedCommit.shortenGap` moves the start of a former topic's or a lost tail's gap to where another checkpoint of the same lineage left those records, unless that has a further gap among them.

**Rejected.** Dropping the gap: its start is also the only evidence that the earlier records were read.

**Test.** `OriginCommitGapTest.shorterCopyOfAFormerTopicHoldsNoGroupThatHasReadTheRest` and `TranslationSelectorTest`.

**Cost.** None. As for a loss, the evidence ends when the other site's commit expires.
