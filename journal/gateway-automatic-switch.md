# The automatic switch

**Status.** `RouteElection` and `AutomaticSwitch` are built and run in every worker, but do nothing: `RouteConfig` refuses `switch: automatic`.

## Problem

With an operator's `switch`, a dark site stops its clients until someone acts. The target is a pause of 20 s, with a timeout of 10 s. No position depends on the route, so a wrong or
split decision costs repeats, and the election needs no consensus protocol. It must only be rare that clients leave a healthy site.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Who votes | The leader of each configured site, also of one outside the route. A majority of all sites decides, so two sites need an operator. | Gateways, as in the spike. They have no identity and no storage, and share a failure domain with their applications. |
| What is missed | An answer of the active site's leader, which it gives only after one of its brokers has answered it | The site's assignment, which workers announce also without brokers. A read of `__sitemirror.routes`, which fails for 10 s whenever one broker crashes. |
| When the timeout runs | Only while the voter reaches a majority, and from the start of the generation | From the last contact. After a cut of all links, the first two sites to meet would leave the third at once. |
| How long a vote counts | It is stored once per generation, and counts only while its site still misses the active one | For the whole generation. Two broken paths, a month apart, would add up to a majority. |
| The candidate | The first site of the route that the voter reaches. Only that site stores the generation, after it has removed the former members. | The most current site. That needs a comparison across groups, and positions are safe at any. |
| Failback | An operator's | |

With three sites the two voters reach each other, and therefore choose the same candidate. With more, a split vote waits for an operator.
A site whose workers are all down for 10 s is left too. Its gateways could not answer OffsetFetch.

## Evidence

`RouteElectionTest` has the rules. `AutomaticSwitch` has no test. In one run on the testbed, with that refusal removed, North was killed under a librdkafka 2.14.1 consumer and an idempotent producer.
East stored the generation 12 s later, and the consumer paused for 16.9 s. It received all 3,364 records and repeated 4, and the route stayed when North returned.

## Before it is enabled

- Accept `automatic` in `RouteConfig`, let `testbed up` write it, and describe it in `docs/gateway.md`.
- Report a switch as a problem or an incident. It is only logged.
- Run `chaos` with it, to count wrong switches under load, and measure the handshakes: each leader opens a connection to each other leader every 0.7 s.
- `RouteSecurity` is not consulted, so clients can be moved to a site that gateways refuse.
