# A backward clock step stalls a worker (open)

Found by an independent stress test. `BrokerClient` and `NetworkClients` pass `Time.SYSTEM` to Kafka's back-offs. With a `Time` derived from `System.nanoTime()`,
one run was current after 0.6 s instead of 97 s. That change lacks a regression test and is not applied. It does not cover the stock Admin and consumers.
