# Checkpoints from before a declaration of `writes-output` counted as new

**Found by** an independent model's test of [that setting](output-without-transactions-is-stranded.md).

**Symptom.** A job was declared by a reload, and its site went dark 15 s after its last commit. The gate answered `output stranded`, and `--consistent` repeated all 1,000 inputs of an idle partition.

**Cause.** Only an import recorded a checkpoint's arrival. An older one got the time of the first query, which followed the outage.

**Fix.** A change of settings and the end of a takeover record and store the arrival of each current checkpoint that has none. That time is an upper bound, so a declaration during an outage still rewinds too far.

**Cost.** Those events store the positions of declared jobs once more.

**Test.** `LateOutputDeclarationTest`.
