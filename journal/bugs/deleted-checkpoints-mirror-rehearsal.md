# A rehearsal's group is mirrored after `__sitemirror.checkpoints` is deleted

Open, and not tried. **Found by** an independent model's test on real brokers, in 2 of 2 runs.

**Symptom.** A group of `rehearse` read 200 records at East. After that topic's deletion, North got its offset, and a further `rehearse` under its name exited with 1. The production group is not affected.

**Cause.** Only that topic stores that a group is a rehearsal. The offsets that the command commits have no mark from which workers could rebuild that fact.

**Test.** `GroupCommandTest.commitsOfARehearsalReachNoOtherSiteAfterTheLossOfTheState` is expected to fail.
