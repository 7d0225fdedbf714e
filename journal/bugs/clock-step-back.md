# A backward clock step stalled a worker

Found by an independent stress test: after a step of -120 s and a broker's restart, copies and positions stalled for 97 s. `BrokerClient` passed the wall clock to Kafka's
metadata back-off, reconnect back-off and request timeouts. It now passes `MonotonicTime`, and the same test was current after 0.6 s.

Test: `BrokerClientTest.requestTimesOutAfterABackwardClockStep`. Its first version stepped the clock before the request was sent, and passed without the fix.
No cost.

Topic administration uses Kafka's stock clients, which accept no clock. `ClockStepDetector` compares the two clocks every 500 ms. After a backward step of 2 s, an admin client is
replaced, a consumer is woken and a producer is closed; their callers already retry with a new one. Calling the clients' package-private constructors by reflection was rejected: it would have
to rebuild their network layers. Test: `ClockStepTest`, which fails without the detection. Cost: calls that are pending at a step fail, also in a command.

With both workers of a site stepped by -600 s and its three brokers then stopped in turn, a6ff76c had not copied a new topic after 60 s. With both fixes it took 2.6 s. Each is one run.

The first proxy for the admin client held its lock while closing, and deadlocked with a callback that made another call (`ClockStepTest.adminClosesWhileACallbackUsesIt`).
