# Two targets without their origin followed each other

**Found by** an independent test with four sites.

**Symptom.** With two paths from the origin cut, both targets got its records only every 15 s, although a third target was current.

**Cause.** The followed peer was the last connected one.

**Failed attempt.** In `9386cae3`, a peer's answer said whether the origin serves it. That shared its wire format with [late copies](../late-copies.md) and was undone with them.

**Fix.** No new message was needed: a followed peer that gets no records from the origin already reports a stall every 5 s. The target then follows the next peer.
Once all have stalled, the origin serves none of them, and the turn passes every 15 s.

**Cost.** Up to 5 s of lag per stalled peer at the start of a cut, and one more search per partition and peer while an origin of four or more sites is dark.

**Test.** `UnansweredPeerTest.followsThePeerThatTheOriginServes`
