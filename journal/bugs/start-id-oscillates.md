# A site exported a checkpoint forever after a state loss

Fixed. **Found by** seed 1447 of the position simulation. It was not run on real processes.

**Symptom.** `failover` of a stopped group said `checkpoint pending` until its timeout.

**Cause.** East lost its state and exported its run without a start ID. Harbor knew the run with the ID, and North, which had been cut off, only without.
Each peer returned its own as the correct one, and East adopted and exported them in turn.

**Fix.** Within one run, the earliest known start ID wins in either order of a merge.

**Wrong guess.** The first scripted test did not fail. The former site must also have committed again, or East finds the lineage by its offset and starts a new run.

**Test.** `StateLossTest.exportsEndAlthoughThePeersKnowARunWithDifferentStartIds`, which replaces the pinned seed.

## The same at an origin, with other details

**Found by** seed 13171 at fb9c3faa. It was not run on real processes.

**Cause.** An origin that has lost its state keeps its lower stored position, so its peers return theirs after each export. One knew the time of the run's last commit and the other did not, and the origin adopted and exported their versions in turn.

**Fix.** It keeps its own version if the returned one has the same runs and lineage. **Cost.** None known.

**Test.** `LostStateTailTest.exportsEndAlthoughThePeersKnowAnOriginsRunWithDifferentDetails` failed before.
