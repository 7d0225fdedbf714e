# An ambiguous rewind was not reported if it replaced an unconverted commit

**Found by** the position simulation. A group returned from record 51 to 30, and no site reported it.

**Cause.** The last member committed and left, and the waiting translation replaced that commit before its conversion. No checkpoint was then beyond the rewind.

**Fix.** The translation of an ambiguous rewind waits up to 3 s for that conversion.

**Test.** `AmbiguousRewindTest.lastCommitThatIsNotConvertedYetStillCausesTheReport` failed before.
