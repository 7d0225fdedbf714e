# `failover` counted markers as repeats after a replay

**Found by** the position simulation at fbf51744, in 6 of 100,000 seeds, such as 44722.

**Symptom.** A group had replayed everything after a rewind. `failover` exited with 1 and reported `rewound` with two records, which were an aborted record and its marker.

**Cause.** Only a copy can tell that origin offsets hold no record. It told the origin so only if it was the rewind's source, and it compared with its committed offset, which a fence marker can separate from the translation.

**Fix.** Every copy compares the translations of both checkpoints.

**Test.** `FailoverEvidenceTest.markersAfterAReplayAtTheOriginAreNoRepeatsThere` failed before. The six seeds pass.
