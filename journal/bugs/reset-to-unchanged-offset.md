# `reset-offsets` to the current offset was lost

**Found by** an independent test of clients. A clamped group was reset to its copy's end, and received 0 of the 1,000 records after the requested time.

**Cause.** That offset equalled the translation. Workers cannot tell such a commit from [an idle consumer's](interceptor-unchanged-commit.md), so the further checkpoint won.

**Fix.** The command first commits the preceding offset, or 1 for offset 0. The pair is a rewind for workers of every release.
A marker in the metadata was rejected, because applications would read it.

**Test.** `OutageFailoverIT.resetToTheTranslatedOffsetReplacesCommitsThatHaveNotArrived`

**Cost.** A command that fails between the two commits leaves the adjacent offset, and must be repeated. Resets with other tools are unchanged.
