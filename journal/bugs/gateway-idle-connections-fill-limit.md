# After a switch, idle connections keep consumers out

Fixed. **Found by** a model's analysis of the run in which 1,000 members exhausted 20,000 file descriptors.

**Cause.** A switch closes all connections. A client first reconnects to the former site's nodes, learns the new leaders there, and leaves those connections open; Java does for 9 minutes.
By reading, a gateway near its limit then refused the connections to the new leaders. The surplus was [measured](../gateway-limits.md) later, and was smaller than assumed: 27% with three brokers, and none with one.

**Fix.** At the limit, a new connection replaces the one that has been idle for longest, and for at least 1 s, among those to the bootstrap node or to a former site's nodes.
Other connections are never evicted, because they hold what the gateway knows about a consumer's position.

**Test.** `ClientConnectionTest.connectionAtTheLimitReplacesOnlyAnIdleEvictableOne`.

**Cost.** Two uses of a shared lock per request on such a connection, which includes the fetches of placeholders.
