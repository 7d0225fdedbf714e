# Histories in which a gateway's consumer skipped

Three histories skipped records, a fourth had done so once, and a fifth left a conflict. A gateway stores nothing per fetch, so an answer can depend only on the request, on what
the reachable sites hold, and on memory that a restart may erase. A history *cannot be closed* if another has the same three, and each answer but a lasting refusal is wrong for one of them.

## A running `assign()` consumer is past a lost tail

It has read the replacement at the origin, and moves to a copy that also holds the tail. Its commit was refused, so it got the tail only after a restart. It skipped the tail after a call of
`committed()`, or if a consumer with the same client ID was behind it.

| Option | Verdict |
|---|---|
| **Rewind it when its commit passes the tail**: `OFFSET_OUT_OF_RANGE`, and the group's position as the answer to ListOffsets | Chosen. It had been rejected because `latest` skips if that request reaches another gateway. But the group's offset has not moved, so the next commit there rewinds it again. |
| Leader epochs as tokens, so that the client's truncation check (KIP-320) asks after each switch | Not built. A token names the former site, but not whether the consumer has had the tail, so each move would repeat from every retained tail. |
| Remember each client ID's jumps over a leader epoch, and rewind at its first fetch | Not built. It would also cover consumers without a group, until the gateway restarts. But Fetch does not show who is a member, and KafkaJS answers that error by committing a reset during its handover. |

Only an open connection that has fetched from the group's position up to the committed one now proves that the tail was delivered (`FetchRun`). An answer to OffsetFetch proves that only for a member.
The cost: an `assign()` consumer that passes a tail while its fetches use another gateway than its commits is refused, also after a restart, until both use the same one.

The pending answer (`PendingResets`) was only in memory. If the gateway ended between the two requests, `latest` passed the tail and all later records, and a switch to a site without the tail then accepted that commit.

| Option | Verdict |
|---|---|
| **Store it at every reachable site, and tell the consumer 2 s after reading it back** | Chosen. Every gateway follows `__sitemirror.resets`, and answers `latest` only once it has loaded that. If no site stores it, the consumer is not told, and its commits stay deferred. It costs three idle consumers per gateway. |
| Remember who was given `latest`, and rewind its first commit after a switch | It undoes `seekToEnd()`, and fails if the commit uses another gateway. |
| Rewind every `assign()` consumer at its first commit after a switch | Each switch would throw in consumers with `auto.offset.reset=none`. |
| Store it in `__sitemirror.routes` | `RestoreCheck` takes any record there as evidence, and the election reads that topic in every cycle. |

It is still missed by a gateway that reads none of the sites which stored it, or lags by over 2 s. A second consumer with the same client ID ends it by fetching at or before its position.

**Without a group, it cannot be closed.** Consumer A has passed the tail at the origin. Consumer B has read it at the copy, or seeks past it. After a gateway's restart both send the same Fetch to the same log.
A rewind or a refusal would apply to B at every reconnection, for as long as the tail is retained. The same holds for a commit whose consumer fetches through another gateway, while one with the same client ID has read up to the same position through this one.

A second reading confirms the argument, but only across a gateway's restart or a change of gateways. Within one gateway's lifetime the third option above would close it, for clients that survive an offset reset.
The records concerned are ones that their origin has lost, which a direct consumer of the origin never receives either.

## A group starts at a site whose checkpoints never arrive

A `latest` group starts during a cut, the route moves, and its consumers and their gateway restart. It counted as new. Without the restarts it read from the log start, but its first commit
began a second lineage, and that conflict refused the planned failback.

The new site cannot tell such a group from a new one, so it takes the side that repeats. While any site's last complete import precedes the switch, a partition without an offset is
**seeded**, as by the start gate. A start on a seed is related to every other start, so there is no conflict either. `groups.latest` exempts a group, unless the gateway has seen it elsewhere.

| Rejected | Reason |
|---|---|
| Start at the time of the last import | Timestamps are the producers', and a backfill would be skipped. |
| The gateway announces a new group to the other sites | It can be on the same side of the cut. |
| `switch` resolves its route's conflicts | An `assign()` group has no members by which to recognize it, and the conflict is avoidable. |
| Compare only the formerly active site | A site can have missed a generation. |

The cost: after a switch away from a dark site, a new `latest` group reads each topic from its start, until that site returns or is removed.
OffsetFetch needs only Describe, so the first version let any observer of a group cause its seeds. The gateway now sends a commit of an unknown member first, which shows whether the client could store them itself.
That version also compared the gateway's wall clock with the worker's. The simulation's clock offsets failed it, and the query now has an age.

## Restores that reuse virtual offsets

A consumer is at offset 900 of leader epoch 5. The origin returns from a backup at offset 700, and writes epoch 5 again, because it continues from a memory snapshot, or because it elects a leader and the former epoch 5 had never left the site.

**This cannot be closed.** In the other history, the origin crashed at the time of the backup, and the consumer has read the *replacement* up to 900. All reachable sites have the same bytes in both, a restarted gateway has no memory, and the
Fetch is equal. The first needs a rewind to 700. In the second, which is every ordinary reconnection, a rewind has no lower bound and would never end.

A second reading found that the argument assumes a replacement that has already passed the consumer. Otherwise the gateway had the evidence: it refused a position beyond its origin's end,
but served it once the origin had grown past it, which skipped the whole replacement. The connection now remembers that end for the leader epoch, and resets the consumer to the log start if its position is later found above it.
It waits until then, because a returning peer can still raise the incarnation, after which nothing is repeated. Across leader epochs it concludes nothing, since a deposed leader can report an old end.

| Way out | Why not |
|---|---|
| Serve an epoch only once a peer has stored its ID | An election would stop the consumers of an isolated site. A continued epoch is still not noticed. |
| The time or a random number in the virtual offset | 5 bits remain below 2^53, and a memory snapshot starts nothing that would draw it. |
| The gateway remembers a checksum of each partition's last batch | Not built. It would notice a continued epoch until its own restart, but could only stop the partition: the replacement has no higher numbers. |

## A restore, and then a deletion of all records

A `latest` consumer waits at the end of a restored origin, with a position from the lost history. The origin deletes its records, and new ones arrive. Their incarnation or leader epoch is new, so the position is looked up again,
now without the record before it, and counts as deleted. The gateway answered the following `latest` with the log start only if the connection had no successful fetch in the partition. An empty fetch counted, so the consumer skipped the new records.

The wrong guess was that a fetched position belongs to this log, so that it can be out of range only as at a broker.

| Option | Verdict |
|---|---|
| **Every reset after `OFFSET_OUT_OF_RANGE` for a deleted position goes to the log start** | Chosen. It removes a flag. A `latest` consumer that retention overtakes now reads the retained records, which a broker would let it skip. |
| Compare the incarnations | Not built. A lost tail within one incarnation has the same effect, as in `FetchHandlerTest`. |
| Apply the policy if the connection's last local offset is below the log start | Not built. It keeps a broker's behaviour, but adds a case whose only gain is a skip. |

## A librdkafka member passes a former topic

This is open. In 2 topics of 3 random runs, a running member missed the last records of a recreated topic, and did not get them after a switch to a copy that held them. It repeated nothing there, so it was never returned to them.
A restarted group was, and so were the Java members, whose commits the gateway refused. Both topics were compacted, Harbor was cut off, and the recreation came 6.5 s after a restart of the origin, or 2.5 s after a switch to it.
The logs do not show whether the group's checkpoint lacked the gap, or the gateway accepted a commit past it. A scripted history with those conditions did not skip in 15 topics, but 14 of its members had read the records before the deletion.

## Repeats beyond a commit interval

These remain. A position is one number, so a group that must return to unread records repeats all that follow them, as after a recreation whose former topic it had not finished. Dropping those would need a stored set of
processed ranges per position. In a split decision, each side reads the same records while it cannot hear of the other. The 1,508 repeats after an isolated restore equal the replacement's 1,500 records, and are not traced.

## A restore, and then a recreation during a cut

The independent check saw 16 records skipped once, at `dfe5671d`. `GatewayFaultsIT` now has that history, in which all nine clients receive them. The cause that was presumed, a gap without a history ID in a partition
with only a seed, has been fixed since. The test was not run at that commit, so it is still unconfirmed that this was the cause.
