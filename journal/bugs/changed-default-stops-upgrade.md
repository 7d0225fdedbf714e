# A changed default stopped the rolling upgrade

It was never released. **Found by** `upgrade-test`, and by an independent model's test of a mixed deployment.

**Symptom.** An upgraded worker reported `config_mismatch` in `replication`, and got no shards.

**Cause.** The default of `min-free-disk-percent` had changed. A section's digest covers its defaults, but its key only the names of its settings.

**Fix.** The section has a new key, so workers do not compare it with those of 0.3.0. `groups` has a new key too, for a new setting.

**Test.** `ConfigDigestsTest.defaultFileOfTheLastReleaseIsNoMismatch` has the digests that 0.3.0 computes, and so covers every section.
