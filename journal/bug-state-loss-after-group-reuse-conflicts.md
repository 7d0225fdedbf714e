# A loss of state lowered a group that had been deleted and reused

**Found by** an independent test of position fixes. Partly open.

**Symptom.** The group returned to the site of its restart, which had lost its state. It was then in a conflict, or lowered from 14 to 7.

**Cause.** The replay derives the restart without the other sites' versions, and so without its rewind. The replayed deletion left a retired checkpoint, so the translation did not count as unconfirmed.
The new rule for [restored sites](bug-lost-site-state.md) also took the run for one from before that rewind.

**Partial fix.** A site's own retired checkpoint confirms no translation. A run with the restart's start ID cannot precede the restart.

**Test.** `StateLossTest.reusedGroupKeepsItsProgressAfterTheLossOfTheState` failed before.

**Open.** On real processes at 035fc4ec, which has that fix, classic and `assign()` groups still fail, and some KIP-848 variants are still lowered.
The remaining cause is not traced. No further fix was attempted. Expected-to-fail test: None.
