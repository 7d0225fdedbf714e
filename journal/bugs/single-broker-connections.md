# A worker can exhaust a single broker's `max.connections.per.ip`

**Found by** a review of the documents. **Fixed.**

**Symptom.** With one broker and a limit of 100, a burst of commits took the connections that clients at the same address needed.

**Cause.** A cluster with a single broker always got up to 220 connections per worker, because 48 miss P5 there under load; see [single-worker-recovery.md](../single-worker-recovery.md).

**Fix.** `ConnectionLimit` reads that broker's limits, and allows more than 48 only if all are at least 2,200. Unknown limits count as low.
The earlier objection, that a limit does not tell how much of it the clients need, is the reason not to use a share of a low one.

**Cost.** A single broker with a low limit, or without DescribeConfigs, imports as slowly as before `a305af5`. Each worker still needs its 48 connections, so two workers leave four of 100.
Lowering a limit closes no open connection.

**Tests.** `RefusedConnectionIT.burstLeavesConnectionsToClientsAtTheSameAddress`, seen failing, and `ConnectionLimitTest`. With one client instead of ten, the first version also passed without the fix.
