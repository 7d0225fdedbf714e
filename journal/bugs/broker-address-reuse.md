# Brokers that reuse each other's addresses ended or stalled a worker

Found by an independent stress test: a rolling restart in which each broker got the previous one's IP address. The worker exited in two runs, and stalled for over 100 s in one.

| Cause | Fix |
|---|---|
| A Kafka 4.4 broker rejects a connection for another node with `REBOOTSTRAP_REQUIRED`. NetworkClient then cancels all requests while it iterates over their responses, and does not close an additional connection. | `BrokerSelector` replaces that error, so that only the one connection closes. |
| Earlier brokers, and later ones while the client has no cluster ID, serve the connection and reject each request. Nothing closed it. | `AddressReuseDetector` resolves the brokers' names on another thread. |
| The JVM cached the old address for 30 s. | 2 s. |

The first fix alone stopped the exits, but the copy still had 1,878 of 2,448 records after 100 s. The second cause was inferred from Kafka's source, not traced.
With all three, the copy was complete at the first check in 3 of 3 runs. Closing every connection whose address DNS no longer lists was rejected, because load balancers rotate theirs.

Tests: `BrokerClientTest.failsOnlyTheConnectionThatAnotherBrokerRejects` and `leavesABrokerThatServesAnotherBrokersConnection`.
Cost: one DNS query per broker every 2 s. The stock clients of topic administration get only the shorter cache.
