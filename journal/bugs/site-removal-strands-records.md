# A site could be removed before a longer copy was reported

**Found by** an independent test of the runbooks.

**Symptom.** The condition of "Remove a site" held at the first poll after the site's stop. A survivor then lacked 3,400 of 5,004 records for good, without a problem.

**Cause.** `longer_copy_at_peer` was reported only after a peer had answered, and peers are asked 3 s after the origin's disconnection. A request that follows a peer has no answer at all while that has no further record.

**Fix.** From the origin's disconnection on, each connected peer counts as the longer copy until it has answered a plain request with "no further record" (`PeerAnswers`).
A peer whose copy keeps growing has answered once two complete streams continue each other. A reconnection of the origin or the peer ends an answer. The runbook also waits for the disconnection.

The first version also ended the answers when the origin was declared lost, but kept following the peer, and so never asked again. An independent test found that both survivors then stayed unready.

**Cost.** One more request per partition and outage. The problem appears for at least 3 s at each outage of an origin, and `/ready` is 503 for as long as a connected peer cannot read its copy.

**Test.** `UnansweredPeerTest`
