# A site exported a checkpoint forever after a state loss

Fixed. **Found by** seed 1447 of the position simulation. It was not run on real processes.

**Symptom.** `failover` of a stopped group said `checkpoint pending` until its timeout.

**Cause.** East lost its state and exported its run without a start ID. Harbor knew the run with the ID, and North, which had been cut off, only without.
Each peer returned its own as the correct one, and East adopted and exported them in turn.

**Fix.** Within one run, the earliest known start ID wins in either order of a merge.

**Wrong guess.** The first scripted test did not fail. The former site must also have committed again, or East finds the lineage by its offset and starts a new run.

**Test.** `StateLossTest.exportsEndAlthoughThePeersKnowARunWithDifferentStartIds`, which replaces the pinned seed.
