# A worker that cannot reach one broker keeps its shards

Fixed. **Found by** an independent model's test with three workers and three brokers at a site.

**Symptom.** Packets between one worker and one broker were dropped. That worker's copies and positions on the broker stopped for the whole cut of 75 s, while its two peers reached all brokers.

**Cause.** Only the path to the workers' group coordinator counted as evidence, so with 40 brokers, 39 paths did not.

**Fix.** `BrokerProber` asks each broker every 2 s, and heartbeats list those that have answered within 5 s. A worker that lacks a broker which a peer lists gets the penalty of one that lacks a site, after the same 20 s.
The list names the reachable brokers, not the others, because a worker of 0.3.0 sends none and would otherwise seem to reach a frozen broker.

**Cost.** One small request per worker and broker every 2 s. Positions on that broker are still about 25 s late before the shards move. Two workers that each lack another broker both keep their shards.

**Tests.** `MembershipSimulationTest.workerThatAloneCannotReachABrokerGivesUpItsShardsUntilItCan`, and `BrokerProberTest`.
