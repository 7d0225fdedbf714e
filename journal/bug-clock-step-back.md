# A backward clock step stalled a worker

Found by an independent stress test: after a step of -120 s and a broker's restart, copies and positions stalled for 97 s. `BrokerClient` passed the wall clock to Kafka's
metadata back-off, reconnect back-off and request timeouts. It now passes `MonotonicTime`, and the same test was current after 0.6 s.

Test: `BrokerClientTest.requestTimesOutAfterABackwardClockStep`. Its first version stepped the clock before the request was sent, and passed without the fix.
No cost. Kafka's stock Admin and consumer accept no clock, so topic administration can still wait for the length of a step.
