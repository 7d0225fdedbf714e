# Each delay of a worker made all idle partitions ask their peer

**Found by** a test with 12,000 idle partitions and three sites.

**Symptom.** Without any fault or write, Harbor sent East 3 MB of requests every 10 to 20 s, and East read each of its copies to answer. After a pause of 2 s at the origin, the lag kept returning to 1 to 4 s for 30 s.

**Cause.** An idle partition that has lagged by over 1 s asks its peer for a lost tail. A late heartbeat makes all partitions of a worker lag at once, and the round of requests made the next heartbeat late.

**Fix.** Lag alone causes one such request per minute. A disconnection, a stall of the origin's partition, an unanswered request or a peer's records still cause one at once.

**Option not built.** The origin could report each change of leader, which is the real evidence. That needs a new event, and the interval would remain for older workers.

**Cost.** If a lagging partition loses its tail without a stall or disconnection, and gets no further record, the peer's records arrive up to a minute later.

**Test.** `TailCheckLoadTest.furtherDelaysShareOneLaterCheck`
