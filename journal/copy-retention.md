# Retention of copies

## Problem

Up to 023d4171 each copy expired records by limits of its own. An origin's retention that was raised during an outage, as the alert advises, left the cut-off copy with 10 of 110 records,
and `verify` reported success. Size factors, a purge monitor and a scan of the groups each guessed when an expiry was safe, and each had a known loss.

## Decision

The brokers expire nothing. The leader deletes what the origin's log start has passed (package `retention`; the behaviour is in [docs/retention.md](../docs/topics.md#retention)).
With that, the same outage leaves all 110 records. The options below were compared by reasoning; only the bold ones were built.

| Question | Options |
|---|---|
| What stops the expiry | Raising the limit when the origin goes dark fails if the target's workers are down too. -1 is stored as an operator's value by a 023d4171 leader, after which nothing would ever be deleted. **A recognizable huge value**, to which a kept limit is added, survives such a leader and a loss of the catalog. |
| Where the log starts come from | A new stream needs an upgraded origin. **A digest request with empty ranges** already returns the topic ID and log start in every release. A round costs one request per 500 partitions and site, every 5 minutes, and no local I/O for a partition whose origin has deleted nothing. |
| From origin offset to copy offset | Reading each deleted record doubles the read load. A translator polls every partition every 5 s, and maps the start of a new topic past the former one's records. **The offset map's segments, and a bisection over headers** that the ranges narrow to one read for a non-transactional origin. Only batches of the sink's producers count, because a forwarded header would move the result past retained records. |
| The delay after a change of leader | In memory, a leader that changes more often than the delay never deletes. The catalog is copied by every worker at each change. **A topic that only the leader reads**, with under 20 samples per partition. |
| The clock of replaced records | By their timestamps, an origin that returns empty after more than its retention would lose everything an hour later. **From the detection.** That can double a copy, and would hold a size-limited one for days, so those also end by count. |
| The limit for peers | A time alone multiplies a copy with a short retention by 25. A count alone never deletes for a dead peer. **Both.** |
| Compaction for peers | A permanent lag changes every compacted copy. **A lag while a site is unreachable or behind.** |

## Without the Delete ACL

These limits have been [removed](bugs/copy-expires-without-delete-acl.md), and the count for peers now applies only on a [full disk](bugs/peer-retention-capped.md).

Only the brokers can delete then, and a limit cannot be made to lapse when the workers die. The time limit is exact while a leader runs: brokers expire segments in order,
so one entry that is younger than the limit, at or before the boundary, protects the rest. Eight `ListOffsets` per partition and round find the lowest such limit.
One idle partition makes it long for the whole topic, so a size-limited topic also gets an estimated size limit. An exact one needs every deleted byte to be read by the leader.
Applying the limits only for a few minutes per hour would lower the exposure, but not end it, and would alter every topic twice an hour.

Wrong guesses: that an empty partition constrains nothing (its fence marker is older than every record), and that a temporary value could end in 999 (operators type such values).

### Why no design holds without that ACL

A deployment without it must keep copying, must not fill its disks, and should lose nothing. Without `DeleteRecords`, a `delete` topic has two limits, both per topic, and a segment goes if either is exceeded.

- A finite `retention.ms` expires every record eventually. Let all of the site's workers stop directly after setting it, and let the origin raise its retention. Nothing can lift the limit: no config has a lease,
  and the only thing that Kafka does for a dead client, an abort marker at the log end, protects no earlier segment. Setting the limit only briefly leaves the same history.
- `retention.bytes` deletes nothing while nobody appends, but must cover the largest partition. Every other partition then grows to that size. If one of 100 partitions has half of the traffic, the copy reaches 50 times its origin.

So one of the three fails. The time limit fails only after a worker outage of hours together with a raised retention, and the origin still has the records. That case is made visible: `check` fails beforehand,
and `EarlyExpiryDetector` reports `copy_expired_early` afterwards. It examines only copies with such a limit, because an operator's own `DeleteRecords` on a copy is intended.

A review found that this proof excludes an unlimited copy and a refusal. The default is now the first of those for as long as it is possible: the limits apply only while a disk with a replica has at most
`replication.min-free-disk-percent` free. Refusing records at that point was rejected: the origin would then expire records that no copy has, which is the same harm for more records, and without the outage of all workers.
So the row is closed while the disks have room, and on a nearly full disk each option loses something.

A topic policy that caps the retention has no such demand to keep working, so a new copy is refused until an override accepts a limit. Pausing an existing copy would not stop its expiry, so that continues.

## Compaction

An origin changed from `compact` to `delete` while a target was cut off. The target then filled from its peer and compacted records that the origin retains, and `verify` exited with 0, because it accepted every hole that a cleaner had made.
The same can happen with all links up, in the seconds until the change arrives.

| Option | Verdict |
|---|---|
| Take the policy from the peer's list | The peer may not know it either. |
| **Confirm the policy after each fetch, before sending** | Built later; see below. |
| `cleanup.policy=delete` while the origin is unknown | Kafka Connect and Streams check that policy when they start, which they do in exactly that outage. |
| A permanent lag of `deletion-delay` | A changelog of 10 MB/s would hold 36 GB more. |
| **An unlimited lag while the origin's list is not current, and 27 s otherwise** | The cleaner stops at the first dirty segment with a younger timestamp. A takeover's marker has the broker's time, so it protects a whole backlog until a restarted leader has acted. |

That alone left a copy that receives records, but does not get the change before they are 27 s old, by their timestamps. Now the sender [verifies](copy-access.md#records-of-the-last-cycle) the policy as it does the ACLs,
and each subscription says whether the copy compacts. An origin or peer whose topic does not compact refuses such a subscription. A target that is cut off pauses its compaction, stores that in the catalog, and is then filled by its peer as before.
Raising the restriction time instead would have stopped that fill. The median lag of a compacted topic rose from 9.7 to 10.5 ms, in single runs that also listed ACLs. After a change, the next record arrived 2.5 s later, at a copy that no longer compacted.

The 27 s stay for an origin of 023d4171, and for one history that the subscription cannot show: the origin starts and stops compacting, and the target applies the start after it has received later records. 
That history is now closed: no topic list starts or resumes a compaction by itself.

| Option | Verdict |
|---|---|
| Subscriptions carry the time of the last applied change | A peer cannot enforce it without stopping the fill of a cut-off target, and a sender with an older catalog does not know the change. |
| Start with a pause of 27 s | Only moves the limit to 54 s |
| **Start paused, store that the copy compacts, and then ask the origin's brokers** | After the catalog's entry no site sends a record that follows a stop, and the answer covers all earlier ones. An origin of 023d4171 answers from its catalog. |

Before the change, a copy can remove a superseded record earlier than its origin does. That cannot be prevented: the lag is a config of the topic, an idle partition of the origin may never be cleaned, and waiting for it would leave
every other partition uncompacted. The origin could have removed that record at any moment, so no consumer can rely on it.

## A deleted origin without a time limit

Its copy stays, and the leader logs that. An erasure, an accident, and a retirement of the origin after its consumers have moved to the copy leave the same logs. The first needs a deletion, and in the other two the copy holds the only records.
No delay separates them, and 023d4171 documents that the copy stays. It keeps its ACLs, so it is no more readable than its origin was. Deleting the copy is the explicit decision.

## `retention.ms` on a copy cannot equal its origin's

Two checks of 023d4171 compare those numbers, one of them on a tiered copy. A finite value lets the brokers expire records while no worker can learn that the origin retains more, unless they ignore the value.
An empty `cleanup.policy` does that for local segments. But 3.9.1 and 4.1.0 refuse `DeleteRecords` for such a topic (`Partition.deleteRecordsOnLeader`; 4.4.0 accepts it), and `RemoteLogManager` of 4.4.0 expires
remote segments by `retention.ms` whatever the policy is. So the tiered check contradicts the rule on every broker, and the other could pass only on new brokers, through a second mechanism that retains nothing more.
What they protect still holds: a recreation shortens no former record's retention, and tiering configs block no change.

## Results

One run each, on a small testbed with shared cores, so the times mean nothing.

| Case | Before | After |
|---|---|---|
| Retention raised during an outage | 10 of 110 records | 110 |
| Size margin of a tiered origin when unsent records were deleted | 484 s | -21 s |
| Size-limited copy of 400 similar documents | Lacks 141 | Lacks none |
| 50 tombstones expire while the target has no worker | Not run | 50 inferred; both sites have the same keys |
| `DeleteRecords` on a transactional topic, and on 1,000 partitions | Not mirrored | Both copies start at the origin's first record; three of the 1,000 were compared |
| The origin stops compacting while Harbor is cut off, and Harbor fills from East (1 s of `max.compaction.lag.ms`) | 45 of 50 later records; `verify` exits with 0 | 50 |
| The same change with all links up | 45 of 50 at both targets | 50 |
| The origin's records expire while only its path to Harbor is cut (`deletion-delay: 8s`) | Still in the copy after 60 s | Deleted after 13 s |
| `upgrade-test` from 023d4171 | | P1 to P7 held. Earlier origins answered every round; earlier peers refused, as expected. No record was old enough to be deleted. |

Removing 11 mechanisms showed that two tests did not need theirs: the offset map alone excluded the forwarded headers, and the origin's last tombstones had been copied
before the test removed them. Both tests now fail without it.

## Remaining

- `DeleteRecords` names no topic ID. It is sent only within 5 s of a lookup of that ID, and a replaced copy gets no record for 6 s. A leader that is paused between the client's check of that deadline and its socket write could still delete from a refilled copy. Kafka offers no precondition; `verify` would show it.
- An excluded topic counts as deleted, so its copy expires after the last known retention even if the origin has raised it since.
- A compacted copy grows while only the direct path to its origin is cut, because a relayed log start comes too seldom to confirm the policy.
- Without the Delete ACL, the size limit has only a unit test, and no testbed has run the fallback.
- `verify` cannot tell what a copy with a late `start`, or with a part of its adopted records, has deleted too early. The offset map has the start.
- An origin still exports its record sizes and its repartition topics, which only a target that runs 023d4171 reads.
- A round at 90,000 partitions is unmeasured.

## Earlier design: limits on each copy

In a0effeb the leader set a copy's configs to its origin's in every cycle. That deleted 90 of 100 records of an adopted archive,
all records of a local topic whose republished headers made it look like a copy, and 20-27% of 100-byte records under
`retention.bytes`. The same code shortened a copy after its origin was recreated, when the copy held the only old records.

### When a limit may fall

These options were compared by reasoning. Only the last was built (f0e13de).

| Option | Outcome |
|---|---|
| Never | An origin that shortens its retention to free disks, or for legal reasons, would not be followed. |
| Store a floor at adoption | Misses manual changes and removed overrides, and needs a catalog entry that older leaders do not write. |
| Store every derived value | Exact, but doubles the catalog, and has no value for existing copies. |
| **Only with the origin's, if the copy still has the derived value** | Needs no new state: the catalog already has the previous origin configs. |

Its weakness is a coincidence: once the origin has had the operator's value, the copy follows again. I first compared each limit
alone. An unlimited archive of a compacted origin then matched that origin's unlimited time, and would have followed its
change to `delete`. A copy that kept its policy now keeps all its limits.

If an alteration fails and the leader then changes, the previous origin configs are lost. The copy keeps the longer value and
reports it.

### `retention.bytes`

| Option | Outcome |
|---|---|
| A fixed factor | The worst case is 8 (49 bytes on a record of 7). That would fill disks for 1 KB records, which need 1.05. |
| No limit, and `DeleteRecords` up to the origin's log start | Exact, and would also serve repartition topics. It needs the Delete ACL, which deployments have not granted, the log starts on the link, and every local group's position. Not built. |
| **A factor from the copy's log size per offset** | One `DescribeLogDirs` and two `ListOffsets` per 30 s, only if such a topic exists. It overestimates for compressed and compacted logs. |

Wrong guess: that scaling the limit suffices. Kafka deletes a segment only if the rest still reaches the limit, so an origin holds up to one
segment more. A second segment covers the deletion of a segment whose records are larger than the mean.

Copies of repartition topics, and untiered copies of tiered topics, get Kafka's default of 7 days. That bounds the disks, but it
expires records whether or not a local group has read them. Existing copies are not shortened.

The [independent check](data-safety-check.md) lost records through this expiry, the coincidence and the measured factor, and changed all three.

### Rejected configs

A policy's message is free text, so the rejected config is found with `validateOnly` requests: one without all optional configs, then one
per config. The result is kept for 10 minutes. Trials are sequential, so a policy that rejects thousands of topics slows that cycle; this is unmeasured.
