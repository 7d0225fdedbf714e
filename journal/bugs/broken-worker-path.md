# A broken path between two workers stops their checkpoints

**Found by** reading `SiteImporter`. **Fixed.**

**Symptom.** With only the path between two workers broken, their checkpoints waited without a bound. A worker that could not reach the link's leader had no lease.
Two leaders exchange topic lists in the same way.

**Cause.** Each of these services has one possible server. A shard accepts checkpoints only from their owner, so that a former owner's delayed update cannot replace a newer one.

**Fix.** `RelayTransport` falls back to a third worker, first of the server's site and then of the client's. The session still ends at the same server, so no protocol's ordering or timing argument changes.
Another site cannot vouch for a lease request between two workers of the owner. So there, a worker without a local peer gives up its shards, after about 23 s.

| Option | Verdict |
|---|---|
| Move the shard | Not built. Two sites' assignors would have to agree, and it gives no lease. |
| Relay only at the client's site | It needs no trusted site name, but fails if that site has one worker, or if the server's port is blocked for all of it. |
| Relay after every failure | Not built. A dark site's probe allowance would go to relays, which would also win connections when a link returns. Relays need a site that some local worker reaches. |
| Return to a repaired path | Not built. It costs a full snapshot, and saves one local hop. |

**Real processes.** Two workers per site, each in its own network namespace, 100 records/s and 36 groups. Packets between each Harbor worker and one worker of each other site were dropped
for the rest of the run. About 35 s later, the link was cut for 10 s.

| Build | Result |
|---|---|
| `a6ff76c` | The reported age had reached 34 s before the link's cut. Two workers lost their leases, and the copy lag was 87 s when the run was stopped. |
| With relays, three cores shared with a build | Relays opened after 4 s, but the age was 17 s before any fault, and reached 70 s. That run had twice the records and 100 groups. |
| With relays, those cores otherwise idle | Oldest checkpoint 5.4 s. P1 to P5 and P7 held; P6 was not measured. |

**Cost.** A connection to a dead worker tries up to two relays until the worker is evicted. A relay's failure interrupts its connections as the server's would.

**Tests,** each seen failing: `BrokenWorkerPathTest`, `LinkBudgetsTest.workerWithoutAPathToTheLeaderGetsALease` and
`RemoteSiteDiscoveryTest.onlyWorkersThatReachTheLeaderOfALinksOwnerKeepShards`. `RelayTransportTest` covers the routes and refusals.
