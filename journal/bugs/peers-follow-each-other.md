# Two targets without their origin followed each other

**Found by** an independent test with four sites.

**Symptom.** With two paths from the origin cut, both targets got its records only every 15 s, although a third target was current.

**Cause.** The followed peer was the last connected one.

**Fix.** A peer's answer says whether the origin serves it, and such a peer is followed. That is one optional field on the wire.

**Test.** `UnansweredPeerTest.followsThePeerThatTheOriginServes`
