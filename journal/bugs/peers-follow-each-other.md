# Two targets without their origin followed each other

Open. **Found by** an independent test with four sites.

**Symptom.** With two paths from the origin cut, both targets got its records only every 15 s, although a third target was current.

**Cause.** The followed peer was the last connected one.

**Attempt.** In `9386cae3`, a peer's answer said whether the origin serves it, and such a peer was followed. That passed the test, but shared its wire format with [late copies](../late-copies.md) and was undone with them.

**Test.** `UnansweredPeerTest.followsThePeerThatTheOriginServes` is expected to fail.
