# `check` passed a setting under which a takeover stops copying for 11 minutes

**Found by** a model's review of the manual.

**Symptom.** With a short `transactional.id.expiration.ms`, a new owner [waits until the former one's connections have closed](../expired-transactional-ids.md). Only the manual said so before the first takeover.

**Why the wait stays.** An expired ID gets a new producer ID, whose marker fences nobody, so the alternative is a duplicate batch.

**Fix.** `check` fails by the rule that the sink uses, unless the file accepts `expiring-transactional-ids`.

**Cost.** `check` now fails on brokers whose expiration is below about 44 minutes. Workers of 0.3.0 reject a file that names the new risk.

**Test.** `SettingsCheckTest.failsForAnExpirationThatDelaysTakeovers`, seen failing.
