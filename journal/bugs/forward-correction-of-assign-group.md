# The forward correction of an `assign()` group's reset was lost

Fixed. **Found by** seeds 69002 and 17054 of the position simulation at 238b0221. It was not run on real processes.

**Symptom.** An operator reset a group at a site where it had not committed a leader epoch, and within 7 s reset it to a higher offset. A further commit at another site won, and `failover` exited with 0.

**Cause.** The second reset was taken for a running consumer's advance. [An earlier fix](second-reset.md) covered only groups that subscribe, or have committed leader epochs at that same site.

**Fix.** Another site's checkpoint shows too that the group's consumers commit leader epochs. The first four changes after a translation are then resets if they have none.

Seed 7290 at 9ab6c174 showed the same after an idle consumer had committed the translation unchanged. For such a group, that commit now starts the count too.

**Cost.** A consumer that omits leader epochs at one site only makes up to four rewinds there instead of one. They are reported if they lower another site.

**Test.** `ConcurrentRewindTest.forwardCorrectionOfAResetOfAnAssignGroupIsARewind` and the next one failed before.
