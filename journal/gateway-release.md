# Releasing the gateway: routes, prepared topics, security and limits

[gateway.md](gateway.md) has the consumers' side. This file has what made the proxy usable by an operator.

## Who creates and replicates a route

| Option | Verdict |
|---|---|
| `switch` creates it | The first step of a setup would be a command named after a failure, and a site that was dark during a switch would keep the old generation for good. |
| Gateways write it | They have no leader, and would need Write on an internal topic. |
| **The leader of the route's first site creates it; every leader fetches its peers' latest generations** | Chosen. Creation waits until all sites of the route answer that they lack it, because a silent one could hold another numbering. |

The first generation has the decision time 0, so a concurrent `switch` replaces it. A leader reads the whole topic every 2 s instead of tailing it: it has one record per switch,
and a restore or a deletion then needs no code. `RestoreCheck` takes its last record as evidence, so workers write there only while they reach a peer.

## Prepared topics

| Question | Chosen | Rejected |
|---|---|---|
| Which topics | Those of the route's active site that match `producer-topics`, by default all | All sites' topics: none could ever be deleted. An empty default: producers would fail at the first switch, when it is too late. |
| When | 15 s after the first sight, or at once when the route moves or the site fails | At once: a tool that creates a topic at each site in turn would get `TopicExistsException` at the second. |
| Deletion | Never | Deleting an empty one: Kafka has no conditional deletion, so a write could be acknowledged between the check and the request. |
| Which topics workers change | Only those in `__sitemirror.prepared-topics` | Any with fewer partitions: that would move the keys of the site's own producers. Only empty ones: they would stop following after the first switch. |
| Configs of one with records | Only raised limits | All: a purge by `retention.ms=1` at the active site would delete records that no other site may have yet. |
| ACLs | Workers grant nothing, and wait until the name has the same readers as at the active site | Importing the origin's: sites exchange only read ACLs, and workers have never granted a write. |

The rule on readers has two directions. An additional reader would see the producers' records after a switch. A missing one was the surprise: the gateway refuses a topic
of which a client may not describe every origin, so a prepared topic, or its copy, would have stopped running consumers at a healthy site.

A leader that dies between a creation and its record leaves a topic that counts as the operator's. It then no longer follows, and too few partitions are reported.

## What brokers cannot see

A broker sees a gateway's address, and no certificate. Options for ACLs that name a host:

| Option | Verdict |
|---|---|
| Evaluate them in the gateway | It does not know the principal, which the broker's principal builder derives. |
| Refuse only the ACLs that admit the gateway's address, and denials | The address that a broker sees is unknown behind address translation. |
| Refuse only the topics and groups concerned | Every request would need the check, on a path that caches access per connection. Not built. |
| **Refuse the site** | Chosen. One ACL can stop a whole route, so `check`, `switch` and each gateway's `/status` report it for standby sites too. |

Kafka announces no change of an ACL, so a new one is passed until the next listing. That was every 5 s, and now follows after 20 times the last one's duration, from 0.2 to 5 s.
Closing the window would need a listing between each request and its response. A verdict lasts while listings fail: a lease would close all connections when one broker stalls. Authorizers that keep their rules outside Kafka's ACLs are not covered.

## What `switch` checks and reports

| Question | Chosen | Rejected |
|---|---|---|
| Which conflicts refuse a planned switch | Those of groups with a member of the route at the active site, because only members fetch their offsets again | All: any direct group could block a failback. The names in the status, which has only 20 per worker. |
| Stranded output | A planned switch refuses it, as `/ready` does. A switch without a site prints since when that site's records may be missing, and its transactional groups. | Exit code 1 for the latter: any dark site may hold the output of a job that runs through the gateway, so every such switch would fail. |
| A switch to the active site | It keeps the generation in the producer IDs (`Route.arrivalGeneration`). | A new one, as at first: the independent check found the retries of the writes in flight stored twice in one partition. |

## Memory

A length limit does not bound a parsed request: a topic name of one byte takes 3 bytes on the wire and over 1 KB in the request, its local form and the response.

| Option | Verdict |
|---|---|
| Charge the length times the worst factor | 20,000 waiting JoinGroup requests of 1 KB would be charged gigabytes. |
| **Count the fields and strings while parsing** (`MeteredReader`) | Chosen: 48 bytes per field, 512 per string. These are estimates, not measurements. A request below 4 KiB is free, so heartbeats never wait. |

A request that finds no budget is parsed again later, so that only its frame is held. Frames below 64 KiB are not charged, and are bounded only by the connection limit.
An authenticated client can still delay others for the transfer timeout by not reading large responses.

Unauthenticated connections beyond their limit evict the oldest one, if that is 2 s old. Refusing the newest would let idle sockets keep all logins out; always evicting
would let the burst after a switch evict itself.

## What went wrong

- A producer's first request after SASL could not exceed 512 KiB. The gateway learned of the login only from the first other request, whose frame it refused by the limit for
  unauthenticated clients. The test had used 200 KB. A large frame now makes the gateway ask the broker first.
- For an API that ApiVersions does not list, clients report only that the broker lacks it. The administration APIs whose responses have a message are now listed, and refused with one.
- Exported configs gained annotations that brokers do not know, and the creation of every prepared topic on a site with ACLs failed. Only the test with real brokers saw it.
- kafka-python 2.0.2 could not log in, because it uses version 0 of the SASL handshake. `SaslRelay` now wraps its bare tokens.
- A listing of all topics omits a hidden origin just as a deleted one. The gateway answered with a retriable error, so `listTopics` timed out; it now asks by name.
- A producer that named a copy waited 60 s for the topic to appear. It now gets `INVALID_TOPIC_EXCEPTION`.

## Gateway clients in `chaos`

Their faults are no `FaultKind`, and have their own random numbers, because another kind would have changed what every existing seed injects.
A pause is measured per group and partition, and only a record that is new to the group ends it; otherwise one member, or a replay, would hide the others' stall.

## Measurements

One run each, on 7 shared vCPUs of a 32-vCPU AMD EPYC machine whose load average was 50 to 290. The counts hold; the times and rates need idle cores.

| Run | Result |
|---|---|
| `bench switch --scale 0.002`, 32 Java members | Pause 5.3 s after the kill and 5.4 s at the failback; all had rejoined after 18 s; 0 skips, 29 repeats, 0 of 5,088 writes lost |
| 1,000 librdkafka 2.0.2 members in 250 groups, by a script that is not in the repository; North is killed | The last assignment came 14.6 s after the kill, of which `switch` took 3.5 s. Pause 15.3 s at a resolution of 1 s; 0 skips, 11 repeats, no failed write. The gateway had 260 MB resident. |
| `bench switch --members 1000`, 10,000 deliveries/s | The switch to East completed in 49 s. At the failback a KIP-848 member's `poll` threw "No current assignment for partition", which ended the run without its check. |
| The same at 1,000 deliveries/s, with a heap of 6 GB | Not every group received records within 180 s of the start, at a load average of 290. The clients' JVM used 2.3 cores and 6.7 GB, and the gateway 0.2 cores. |
| The same with a group started every 200 ms | Complete: 0 skips, 0 of 964 writes lost. All had rejoined after 45 s, and 38 s at the failback, which **misses 30 s**; pauses of 39 s and 22 s. 14,917 repeats, at most 239 per group, which is 60 s of records over both switches and more than a commit interval plus the checkpoint age. The load average was 240 to 270. |
| `bench switch --members 200` | Pauses 9.4 s and 5.4 s; all had rejoined after 19 s and 20 s; 0 skips, 484 repeats, 0 of 2,879 writes lost |
| `chaos` with 7 faults, 4 switches and 4 killed gateways | 0 skips, 459 repeats in three groups, 0 of 2,166 writes lost |
| `demo` | Pause 8.5 s; no skip or repeat |
| `bench gateway --scale 0.3 --rounds 1` | 21,500 one-record fetches per CPU second of an origin and 15,500 of a copy, which misses 30,000; 800 MB/s; 0.6 ms added at the p99. The warm-up was 60,000 fetches per site, probably too few for the compiler. |
| Jazzer on `RequestFuzzTest` with `MeteredReader` | 416,000 inputs in 90 s, no finding |

While they start, Java's KIP-848 members use about ten times the CPU time of classic ones, and the load average was close to their number of 250. [gateway.md](gateway.md#the-handover) has the cause,
and the presumed one of the exception, whose stack was not recorded.

## Next steps

1. Repeat `bench switch --members 1000` and `bench gateway` on idle cores, and check the repeats and the KIP-848 members' CPU time there.
2. Keep librdkafka from reporting that all brokers are down, on which `kcat` exits: advertise a node that it has never dialled, and hold that connection until a site serves.
3. Give gateways a certificate of their own, which workers accept only for the gateway service. Today a gateway holds every site's worker key.
4. Refuse only the topics and groups that an ACL with a host concerns.
5. A gateway reads the histories only of the sites that its route had at its start. Add later ones to `GatewayMemory`.
6. Test the renewal of a gateway's Kafka credentials, which uses the workers' code, and run the systemd unit and the Kubernetes example.
