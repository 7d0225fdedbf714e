# `/ready` was 200 while only one path was cut

**Found by** a review of [the earlier fix](ready-with-stalled-partitions.md).

**Symptom.** 30 s after the path between North and East was cut, East was ready, although North was running and its positions kept ageing.

**Cause.** A connection to Harbor counted as evidence that North was dark.

**Fix.** Before it leaves a site out, a worker asks the workers of each reachable site for their connections. A connection to that site, or no answer, gives 503.
A peer of an earlier release refuses the request but answers a ping, and the former rule then applies.

**Test.** `DarkSiteConfirmationTest`. On a testbed, East answered 503 with one path cut, and 200 in 200 of 200 requests with North cut off completely.

**First version.** Each request asked Harbor, which took about 380 ms and a connection. Requests now share a response for 1 s.

**Cost.** While a site is dark, `/ready` takes up to 2 s if a worker of the third site does not answer. A peer learns to which sites a worker is connected.
`/ready?group=` is unchanged: it follows the operator's decision to move, and names the state `source unreachable`.
