# `reset-offsets` lost to a first run or a rewind that had not arrived

**Found by** an independent test of operators' commands on real brokers, in 2 of 2 runs.

**Symptom.** While North's workers were down, a new group read 500 records there, and was then reset to 200 at East. After their return it was in a conflict, and North skipped the replay.
Another group had been rewound at North. A later forward reset at East was undone, and the group repeated 500 records.

**Cause.** A reset supersedes the lineages that its site knows. An unknown first run is unrelated to it, and an unknown rewind is concurrent.

**Fix.** When a further checkpoint of an unrelated first run arrives, the site of the reset supersedes that too. This only ever lowers an offset. Until that site gets the checkpoint, the others report the conflict.
So they do if a consumer has committed there since the reset: without that condition, a later restart at another site was lowered (seed 614 of the deletion simulation).

**Open.** Of two rewinds that have not reached each other, the lower still wins, which repeats records. Only the sites' clocks could order them, and with skew the earlier reset would then pass the later replay. That was rejected on paper.

**Tests.** `ResetCommandScopeTest.resetLowersAFirstRunThatArrivesLater` failed before. `laterForwardResetSupersedesAnUnknownRewind` is expected to fail.
