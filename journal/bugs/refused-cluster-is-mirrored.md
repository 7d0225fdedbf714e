# A refused cluster moved positions and created copies

**Found by** an independent test of the operator's tools.

**Symptom.** During a cut, North's workers started on another cluster. Both other sites reported `cluster_id_refused`, yet one's offsets fell from 101 to 0, and the other's rose past 200 unread records.

**Cause.** Only the directory checked the cluster ID. Other services reconnected to the former assignment's addresses, and their data could arrive first.

**Fix.** A server names its cluster on each such connection before its next message, and the client closes the connection if the site is bound to another.
The client asks for that with a byte after its `OPEN` frame's preamble, which earlier releases ignore. Leases and the directory are exempt, so the budget holds and the problem is reported. The refused site still imports.

**Rejected.** The ID in the `OPEN` frame: a worker accepts connections before its brokers answer, and refusing them would repeat the handshakes at each site's return.

**Test.** `ClusterIdCheckTest`. **Cost.** One frame of 26 bytes per connection. Both sites must be upgraded.
