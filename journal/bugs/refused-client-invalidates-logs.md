# Clients without SASL stalled the other consumers of a gateway

**Found by** an independent model's review, and its test with ten such clients.

**Symptom.** An authenticated consumer paused for up to 12 s, and its commits failed.

**Cause.** Any broker connection that ended during a request invalidated what the gateway knew of that broker's logs, because the broker may have been restored. A broker also ends the connection of a client that it refuses.

**Fix.** A lost request counts only after the broker has answered another request than ApiVersions or SASL on that connection. That also covers `max.connections.per.ip` and wrong credentials. An authenticated client whose requests make the broker close its connection still invalidates the logs.

**Test.** `ClientConnectionTest.lostRequestIsReportedOnlyIfTheBrokerHadServedTheClient`.
