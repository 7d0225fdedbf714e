# `prepare-rollback` omitted a copy without an offset map

**Found by** an independent test of the operator's tools.

**Symptom.** A copy was deleted and recreated, and was still empty when the workers stopped. The command exited with 0. MirrorMaker 2 resumed at its progress from before the migration, and the copy never got the earlier records.

**Cause.** A partition whose map had no segment was neither stored nor reported.

**Fix.** Such a copy is checked like any other, from origin offset 0. It resumes after its records if they begin there, or at 0 if it never had one. Otherwise it is unconfirmed, and the exit code is 1.

**Cost.** The command also exits with 1 for a remote topic that workers have not adopted yet. Its progress stays valid.

**Test.** `ResumeOffsetsTest.resumesACopyWithoutAMapOnlyIfItLacksNoEarlierRecord`.
