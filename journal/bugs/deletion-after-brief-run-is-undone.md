# A deletion directly after a commit was undone

Fixed. **Found by** an independent test of position fixes, in 11 of 80 groups.

**Symptom.** A group that had been rewound or restarted at Harbor returned to North, committed, and was deleted there at once. North got Harbor's offset again, and a restart skipped the records before it.

**Cause.** The commit was never converted, so the retirement had Harbor's position, which was below North's earlier run. Harbor took that for the expiry of a restored backup, and kept the earlier run's
details, including the time of its last commit. Its own run then seemed to be later than the deletion, so it adopted its offset.

**Fix.** That recovery keeps the later of the two times.

**Test.** `BriefRunDeletionTest` failed before.

**Wrong guess.** A first script did not reproduce it: with 2 s between the deletion at Harbor and the restart, North's earlier run had already been retired.

**Cost.** None.
