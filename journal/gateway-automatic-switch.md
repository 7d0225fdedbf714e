# The automatic switch

## Problem

With an operator's `switch`, a dark site stops its clients until someone acts. The target is a pause of 20 s, with a timeout of 10 s. No position depends on the route, so a wrong or
split decision costs repeats, and the election needs no consensus protocol. It must only be rare that clients leave a healthy site.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Who votes | The leader of each configured site, also of one outside the route. A majority of all sites decides, so two sites need an operator. | Gateways, as in the spike. They have no identity and no storage, and share a failure domain with their applications. |
| What is missed | An answer of any of three workers of the active site, which each gives only after one of its brokers has answered it | Only its leader, as at first: a paused leader alone then moved the route in 6 of 10 simulated runs, which do not replace it. The site's assignment, which workers announce also without brokers. A read of `__sitemirror.routes`, which fails for 10 s whenever one broker crashes. |
| How | A lasting connection per polled worker, with a request every 0.4 s | A connection per request, as at first: Harbor's link had six TLS handshakes per second, which share a small reserve with those of returning checkpoint streams. Their cost was not measured. |
| When the timeout runs | Only while the voter reaches a majority, and from the start of the generation | From the last contact. After a cut of all links, the first two sites to meet would leave the third at once. |
| How long a vote counts | It is stored once per generation, and counts only while its site still misses the active one | For the whole generation. Two broken paths, a month apart, would add up to a majority. |
| The candidate | The first site of the route that the voter reaches, and that gateways do not refuse. Only that site stores the generation, after it has checked its ACLs again and removed the former members. | The most current site. That needs a comparison across groups, and positions are safe at any. |
| A reachable site without a leader | The vote waits for it. | Passing over it. The two stored votes then differed, and the route never moved. |
| Its report | The problem `route_switched`, until the next `switch` | An incident: nothing is lost, and an acknowledgement would not fail back. |
| Failback | An operator's | |

With three sites the two voters reach each other, and therefore choose the same candidate. A split vote waits for an operator. It needs more sites, or an ACL that gateways refuse and that
appears between the two votes; the leaders list the ACLs every 30 s. A site whose workers are all down for 10 s is left too. Its gateways could not answer OffsetFetch.

## Evidence

`RouteElectionTest` has the rules, and `AutomaticSwitchTest` runs six workers on a simulated network, also under 300 random faults that must move nothing. Each of the four rules on leaders and
refusals was removed once, and failed its test. `GatewayFaultsIT` has the nine real clients of [gateway.md](gateway.md#evidence).

| Run, on 4 vCPUs | Result |
|---|---|
| North is killed; cut off with a paused broker. Two runs each, nine clients. | Pauses of 11.2 to 16.8 s; 11.4 to 14.9 s. No skip, and at most 22 repeats per group at 50 records/s. |
| Each group runs on both sides of a cut, and then at one | No skip; up to 1,342 repeats per group, because both sides read the same records |
| `bench switch`, 32 Java members, while a build used the same cores | The route moved 10.1 s after the broker's end. Pause 15.8 s; all had rejoined after 26.9 s. The run was stopped before its final check. |
| `chaos --seed 11`, one broker per site, 14 faults, load average 106 | No wrong switch, and no right one either: none of its site faults moved the route. 0 skips, 8 repeats, 0 of 2,672 writes lost. |

`chaos --seed 6102` once reported a wrong switch. The report was wrong: Harbor had voted 10 s after its path to North was cut, and East 10 s after all of North's links were. The consumer moves make that cut,
and only the fault rounds had told the classifier about theirs. The first guess, a stall caused by a concurrent build, was wrong.

A rate of wrong switches needs longer runs, with three brokers per site and their faults.
