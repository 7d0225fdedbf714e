# Brokers that reuse each other's addresses end or stall a worker (open)

Found by an independent stress test. Failed attempt: a `Selector` that replaced `REBOOTSTRAP_REQUIRED` in a connection's first response, so that only that
connection closes. In one run no worker exited, but the copy had 1,878 of 2,448 records 100 s after the restarts. The stall was not traced.
