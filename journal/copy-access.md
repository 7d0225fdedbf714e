# A copy is no more readable than its origin

**Problem.** With default settings, a principal that North denied read 100 of 100 records of the copy at East, which allowed it `*`. The default filter also copied `connect-configs`, with its passwords, and every unknown `__` topic.

## ACLs

| Option | Result |
|---|---|
| Turn `sync-acls` on by default | It needs Alter on the cluster, which no documented deployment has, and it grants access. It also leaves an origin's allow list open to a wildcard grant at the target. |
| Import only denials | The same gap for allow lists. In a cluster that allows everyone by default, a copy's first denial locks out all other principals. |
| Derive a denial for each principal that the origin does not allow | Rejected without a trial. A rebuilt origin has no grants yet, so its targets would deny the consumers that have just failed over to them. An upgrade would do the same where principals differ by site. |
| Compare, and withhold (chosen) | `TopicAccess` evaluates both clusters' ACLs for each principal and host that either names, and for all others. It needs only Describe on the cluster, and creates no ACL that an operator did not write. |

A withheld topic is not protected against the loss of its site, so the origin's own denials are also imported where the workers may do so and nobody else is affected. That protects the records that a copy already has, which a pause does not.

The origin sends its policy for topics without ACLs. Brokers return `allow.everyone.if.no.acl.found` with a null value, but only if it is set. Absent means false; otherwise the workers describe a name that no ACL matches.

For a superuser, an explicit `false` looks like `true`. Taking it for `true` leaked an origin's topics without ACLs. Asking every cluster that sets it for a declaration would have stopped ordinary deployments,
so workers find out whether they are superusers. No passive test shows that in a cluster without ACLs; they create one denial on an unused name. Only superusers need `allows-everyone`.

Existing copies first continued while their origin might not describe its ACLs, which hid a later denial. They now pause: `023d4171` already required that permission.

A timeout of `DescribeAcls` fails the whole cycle. Formerly it counted as unreadable ACLs, which every site would now announce during each broker failure.

**What remains.**

- Superusers, and rules outside Kafka's ACLs, are invisible.
- A grant that is added at the target takes one cycle to pause the copy. Without Alter, the records from before a restriction stay readable. The problem names them. Only an ACL or a deletion ends that access:
  the workers may not create the first, and the second would destroy records that the origin holds. Nothing announces the restriction when the records are copied.
  A review noted that the workers could delete the copy's records. That was considered again and not built: one mistaken ACL at an origin would empty every copy under the consumers that may read it, against the rule that a copy
  deletes nothing that its origin holds. Withholding all topics until the workers have Alter would stop every secured deployment of `023d4171`. The row stays open.
- An origin of `023d4171` reports no policy, so its topics are copied as before.

## Records that outran a restriction

An independent test restricted a mirrored topic during a cut, and then wrote 100 records. After the heal, the whole backlog arrived before the ACLs. With the origin dark, a peer delivered it, and the target never learnt of the ACLs.

| Option | Result |
|---|---|
| Withhold every copy while its origin's ACLs are not current | No fill between survivors on any cluster with an authorizer |
| Send a record only after the leader's next ACL listing | Closes the last cycle too, but adds that cycle and a round trip to the lag of every record |
| One version for all ACLs of a site | One change would stop the fill of all topics |
| A time per topic, raised only when a principal loses access, which each subscription carries (chosen) | Only the restricted topic waits. It is stored as one more config of the origin topic, which `023d4171` drops. |

A new leader has no former ACLs to compare, so it takes any change that it did not see for a restriction. Tests: `RestrictedTopicTest`, `CopyAdmissionIT`.

## Records of the last cycle

Records that followed a restriction were still copied until the origin's leader noticed it. A removed Allow then only paused the copy, so they stayed readable for good.

| Option | Result |
|---|---|
| Delay each record by the leader's cycle | 1 to 3 s of lag |
| Poll the ACLs faster | Narrows the window, and proves nothing |
| Use the end of the metadata log as a version | A controller appends a record every 500 ms in any case |
| Ask each partition's leader | Exact for that broker, but 40 listings instead of one. Kafka promises no order between brokers, and a follower can serve the record too. |
| **The sender lists the ACLs after each fetch** | `ChunkGate` holds a chunk in the stream's buffer, and `SettingsVerifier` compares a later listing with the digest in the catalog. |

One listing serves all streams of a worker, at most every 5 ms and for a quarter of the time. It also covers all offsets up to the high watermark of the fetch, so a backlog waits once.
After a difference the held chunks are dropped and fetched again, because they would otherwise fill the connection's buffer. A cluster without an authorizer has an empty digest, and no listing.
The digest is computed from all ACLs, not from the exported ones: any difference between two filters would stop a topic for ever.

A principal that has lost its grant now gets a denial on the copy (`RevokedReaders`). That differs from the rejected option above, which denied every principal that the origin does not allow. It needs
a rise of the restriction time of the same topic ID, which a rebuild or an upgrade does not show. The same rule keeps a denial that the origin deletes together with the grant.

The first build still leaked 100 of 100 records to a running consumer after a removed Allow. The target created the denial and released the records in one cycle, and a broker answers a fetch that already waits without authorizing it again.
The copy now stays paused for another second, after which the leak did not recur. A fetch with a longer `fetch.max.wait.ms` gets that one response at the origin too.

| Case, with Kafka's Java clients | Before | After |
|---|---|---|
| Of 100 records after a Deny, a running consumer of the copy receives (two topics) | 100, 100 | 0, 0 |
| The same after a removed Allow | 100, 100 | 0, 0 |
| A consumer that starts 6 s after the removed Allow receives, with one earlier record | 101, 101 | 0, 0 |
| Median and 99th percentile of the lag with an authorizer and no ACL, ms | 11.4, 19 | 11.0, 148 |
| The same for a compacted topic | 9.7, 19 | 10.5, 30 |
| With 1,000 topic ACLs | 10.3, 22 | 13.5, 88 |
| With 10,000 | 9.5, 21 | 74, 169 |

These are single runs of a `small` testbed on three cores, with one partition at 140 records/s.
The first version added 15 ms even without ACLs. A stream had one request at a time, and lookups had the fetches' interval of 10 ms, so each chunk missed a lookup. Each chunk now has its own request.
Without an authorizer, a topic had 9.6 and 19 ms, and a compacted one, whose policy is verified, 10.2 and 42 ms.
Tests: `ChangedSettingsTest`, `CopyAdmissionIT`. With the gate and the derived denials disabled, 15 of the first one's 18 cases failed, and the new ones of the second that depend on those.

**What remains.** The listing comes from [two brokers](bugs/settings-verified-at-lagging-broker.md), so a change counts once every broker has applied it. A cluster that is restarted with its first authorizer is listed only after the leader has seen that.

## Internal topics

Connect's topic names are free. Reading the first records would identify them, but Connect creates them empty, and a copy must exist before its first record. The name decides instead, and the result is a visible problem, because it is a guess.
Connect creates the config topic last, so the rule that needs all three names holds before any password is written.
Other names leaked. A probe by the leader would lose the race against the first record, so the stream itself stops before a record of that form. It only looks at topics with one compacted partition.

## Broker timeouts

The same admission pauses all copies while `producer.id.expiration.ms` is below `connections.max.idle.ms`, or that is above an hour. Both let a paused worker's batch outlast its fence (`ExpirationTest`).

**Tests.** `CopyAdmissionIT`, `TopicAccessTest`, `PrivateTopicsTest`. With the admission, the import and the name rules disabled, all 8 tests of the first failed.

**Not measured.** The cost of the leader's own listing of many thousands of ACLs, and that of the senders' listings on 40 brokers.
