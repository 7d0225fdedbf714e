# Appending a passed lost tail late

Built in `9386cae3` to `6292d23a`, and undone before any release. Copies now [wait where the loss is certain](silent-peer-wait.md); the rest of the [bug](bugs/passed-gap-is-not-appended.md) is open.

## Problem

A copy passes a gap of its origin while no site reaches the only holder of the lost records. Those never reached the copy, which misses P8. [The audit](passed-gap-audit.md) only reported them.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Wait for the holder | Without evidence of a loss, every election with one replica and every recreation stops a partition at a healthy site for the whole outage of a third. It can lose further records to retention. | Rejected at first, not measured |
| Append the records when the audit finds them | They follow later ones. The partition rests for one round trip and their transfer. | Tried, except for compacted topics, where an old value would replace a new one |
| The same, and return through the origin's divergence | Everything since the divergence crosses the link again. | Only after a takeover in the middle |

`LateCopy` asks for the segment that has the missing record. The peer serves it from the offset up to which history IDs prove that the target has it, or whole if the target has nothing of its topic.
The records get a segment of their own, and another one returns to the former position. The incident is `origin_diverged`. What remains missing is still `records_only_at_peer`.

## Formats

The request has the new field `passed_record`; a peer of release 0.3.0 answers it as an audit, and the records are reported as before. A stored segment has the new field `late`, which that release ignores.

## Wrong guess

A late segment needs no mark, because a returned tail has the same shape. A peer offers its segments in their order, as the order of time. In 1,000 seeds, a peer with a late former topic made
one target repeat records and two miss some silently. Such segments are now hidden from `CopyMatcher` (`OrderedSegments`), and reach a third copy through its own audit.

Other readers of the map were checked only afterwards. Retention took the records before a late tail for replaced ones, and a gateway stops at decreasing origin coordinates.
Its consumers could only pass late records, so a file with any route keeps the report instead. A gateway passes those that were appended before its route existed.

## Seeds

`runUnansweredGaps` cuts the holder off in each of two episodes, and requires the passed records if the origin assigns IDs and the topic is not compacted. Of 1,500 seeds, 459 ended with late records and 8 failed:

| Seeds | Failure |
|---|---|
| 4 | The passed records were reported, and not appended. The peer has no ID that proves a start. |
| 4 | A compacted topic, and so no late records, with a restore that reuses leader epochs. Two misses were reported and one was not. In the fourth, a copy skipped a record after two restores. |

An earlier state of the code had another skip after two restores, in a topic without compaction, where the copy's own search had chosen too late a point of divergence. That one is not traced; [the other](bugs/reused-history-id.md) is fixed.

On new seeds, 2 of 8,000 ordinary ones failed (403043, 403808), both with a reported miss, and 6 more missed P8 without IDs. Of 1,000 with unanswered gaps, 7 reported passed records instead of appending them.
Of 1,000 with repeated unclean elections, 10 missed P8 without IDs, and seed 500514 repeated a late tail that had returned to the origin. The records after the return are now compared with the held ones.

`PassedGapTest.noTranslationPassesAnUnreadRecord` translates every offset between a copy with a passed gap and both other sites.

## Why it was undone

An independent test on real brokers found four bugs. All follow from records that stand after newer ones.

| Bug | Result |
|---|---|
| The topic becomes compacted later | Compaction keeps the late, older value of a key, and removes the current one. |
| A site is refilled from such a copy | The new copy lacks the late records. |
| A group has read the late records | Its position at the other sites stays behind. |
| `verify` | It rejects the copy. |

The first loses live data, which 0.3.0 does not. A further attempt must first make compaction, refills, translation, `verify` and the gateway independent of the copy's order.
