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
- A grant or denial that is added later takes one cycle to pause the copy, and without Alter the copied records stay readable. The problem names them. Only an ACL or a deletion ends that access:
  the workers may not create the first, and the second would destroy records that the origin holds. Nothing announces the restriction when the records are copied.
- An origin of `023d4171` reports no policy, so its topics are copied as before.

## Records that outran a restriction

An independent test restricted a mirrored topic during a cut, and then wrote 100 records. After the heal, the whole backlog arrived before the ACLs. With the origin dark, a peer delivered it, and the target never learnt of the ACLs.

| Option | Result |
|---|---|
| Withhold every copy while its origin's ACLs are not current | No fill between survivors on any cluster with an authorizer |
| Send a record only after an ACL listing that began after its write | Closes the last cycle too, but adds that cycle and a round trip to the lag of every record |
| One version for all ACLs of a site | One change would stop the fill of all topics |
| A time per topic, raised only when a principal loses access, which each subscription carries (chosen) | Only the restricted topic waits. It is stored as one more config of the origin topic, which `023d4171` drops. |

A new leader has no former ACLs to compare, so it takes any change that it did not see for a restriction. Tests: `RestrictedTopicTest`, `CopyAdmissionIT`.

## Internal topics

Connect's topic names are free. Reading the first records would identify them, but Connect creates them empty, and a copy must exist before its first record. The name decides instead, and the result is a visible problem, because it is a guess.
Connect creates the config topic last, so the rule that needs all three names holds before any password is written.
Other names leaked. A probe by the leader would lose the race against the first record, so the stream itself stops before a record of that form. It only looks at topics with one compacted partition.

## Broker timeouts

The same admission pauses all copies while `producer.id.expiration.ms` is below `connections.max.idle.ms`, or that is above an hour. Both let a paused worker's batch outlast its fence (`ExpirationTest`).

**Tests.** `CopyAdmissionIT`, `TopicAccessTest`, `PrivateTopicsTest`. With the admission, the import and the name rules disabled, all 8 tests of the first failed.

**Not measured.** Every leader now lists all ACLs in each cycle, also without `sync-acls`. The cost with many thousands of ACLs is unknown.
