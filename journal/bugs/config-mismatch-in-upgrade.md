# `config_mismatch` during an upgrade with identical files

**Found by** an independent test of upgrades, as a lead.

**Cause.** A section's digest covers its text with all defaults, so each release that adds a setting changed it.

**Fix.** The section's key includes a digest of its settings' names. Workers already ignore keys that only one side has. Omitting defaults from the text was rejected, because it could match only one of the two earlier releases.

**Test.** `ConfigDigestsTest`

**Cost.** Sites on releases with different settings compare only `sites` and `links`.
