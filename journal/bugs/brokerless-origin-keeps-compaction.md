# A copy went on compacting while its origin had workers but no brokers

Fixed. **Found by** an independent test of records, as an observation without a script.

**Symptom.** A minute after North's only broker was killed, East had not paused the compaction of its copy.

**Cause.** The last topic list of a reachable site counted as current, although its leader could no longer renew it.

**Fix.** A leader whose listing fails disconnects the subscribers of its exports. A list is current only while the connection that brought it is open. A target keeps the last list for all other purposes.

**Rejected.** A flag in the list, which changes the protocol for the same result.

**Cost.** Each failed listing sends the whole list again. An origin of release 0.3.0 does not disconnect.

**Test.** `ExportProtocolTest.listIsNotCurrentWhileItsOriginCannotRenewIt`.
