# A site with SASL and required client certificates is ready, but serves nobody

Fixed. **Found by** a review of the code.

**Cause.** Clients' broker connections omit the gateway's key, while its probes used it. Only the protocol `SSL` was refused, but a `SASL_SSL` listener can require a certificate too.

**Fix.** If such a site's properties have a key, `check`, `switch`, the election and the gateways connect once without it, and refuse the site if the handshake fails.
Presenting the gateway's certificate was rejected: it would admit clients that have none.

**Test.** `RouteSecurityIT` tests the probe against a broker. Its four callers have no test of this case.

**Cost.** One login per gateway and such site every 30 s.
