# Waiting at a gap for a peer that no site reaches

## Problem

A copy passed a lost tail or a former topic while the only holder of those records was unreachable, and never got them. [Appending them later](late-copies.md) was built and undone. This is the other design.

## Options

| Wait at | Verdict |
|---|---|
| Every unanswered gap | Rejected. Each election of a partition with one replica, and each two elections without a record between them, would stop a healthy site's copy for the outage of a third. |
| Every certain loss, unless the copy was current when the peer went dark | Rejected. A takeover at either site forgets that evidence, so one dark site, one restart and a recreation would stop a partition. |
| **A certain loss, unless the copy has been current since the peer disconnected** | Chosen (`SilentPeerWait`). A new owner gets that evidence again, so the wait needs a lagging copy, a dark peer and a loss at once. |
| The same without a limit | Rejected. The origin's retention would turn a possible loss into a certain one. |

A loss is certain after a recreation, if the origin reports that it lacks the copy's position, or if its history has a lost leader epoch that starts in the gap.
One owner waits for 15 minutes, which covers a restart of the peer's site. The records after the gap must also be younger than half of `retention.ms` and `delete.retention.ms`, and than a day. That age counts from when the copy was last current, or from its last record's timestamp, so a takeover does not extend it.
An origin with `retention.bytes` gets no wait, because no time is known for which it retains a record. At the limit, the copy passes the gap and reports it as before.

**Wrong guesses.** The first version had only the limit of a day. The peer keeps the passed records, whereas a wait withholds all later ones from this site's consumers, so that was the worse trade.
It also took a peer's confirmation of a deleted topic's end as its only evidence, which was in memory. An independent model's test stopped a complete copy with one dark site, one restart and a recreation.
No owner can be current in a deleted topic, so a copy that has seen the deletion before the recreation no longer waits.

## Numbers

Seeds 0 to 1,499 of `SurvivorSimulation.runUnansweredGaps`, in which each of two episodes has a loss and an unreachable peer:

| Code | Seeds that end with `records_only_at_peer` | Failed seeds |
|---|---|---|
| Without the wait | 1,021 | 339, 424, 889, all without a report |
| With it | 490 | 339 without a report; 743 and 913 with one |
| With it and [the comparison of earlier IDs](bugs/passed-gap-is-not-appended.md) | 491 | 913, with a report |

On real processes, a copy with 20 of 50 former records waited at the recreation until its peer had restarted, and then had all 60 in order. Another topic was copied meanwhile.

## Cost

The partition is not copied while it waits, so its lag is the peer's outage, up to the limit. If the origin is then lost too, the site lacks all records since the gap instead of those in it.
A divergence is not stored during the wait. Without history IDs, a takeover can find that the origin has meanwhile compacted the evidence away (seed 808966 below).
The wait asks the origin once in 5 s per partition. No format changes. It was not measured at scale.

## What still passes

| Gap | Why |
|---|---|
| The origin lost records after the copy's end, within one leader epoch | It looks like any election. |
| The copy has seen its topic's deletion | Nothing stored shows whether it was complete. This includes a link that returns before the origin has listed the new topic, as in one run of `OutageFailoverIT`. |
| The copy has no record yet | Nothing bounds the age of the origin's records. |
| Deleted offsets | The origin's retention is already removing records. |

## New seeds

No seed of these two runs skipped a record that its origin still had, or repeated one beyond what the oracle allows.

| Simulation | Code | Seeds | Failed | P8 missed without history IDs, counted apart |
|---|---|---|---|---|
| `runEpisodes` | `8fa02ead` | 800,000 to 819,999 | 8 | 14 |
| `runUncleanElections` | The same, with the rule for [reused IDs](bugs/reused-history-id.md) | 700,000 to 701,099 | 1 | 7 |

| Seeds | Failure | Cause |
|---|---|---|
| 804565, 808966 | **A miss without a report** | The topic is compacted, and its origin assigns no history IDs. In 804565 a copy followed its peer past a lost tail, and no audit runs while the origin is dark. In 808966 a copy lost its divergence during the wait. |
| 800674, 819551 | A reported miss | [Fixed since](bugs/empty-copies-await-each-other.md) |
| 800258, 801184, 801238, and 913 of `runUnansweredGaps` | A reported miss | A backup has a leader epoch's first records without its ID, so the same records have two IDs. The peer then does not offer its tail in time. In 913 it took the tail for a continuation of the target's position, and chose a later segment as the anchor. |
| 809032, 701098 | A reported wait for a peer that only the origin reaches, and that has no record which the origin lacks | Not traced further |

Seeds 700316, 700593 and 700666 of `runUncleanElections` missed records without a report before the wait, and no longer do. All three have no history IDs, and the wait only changes their histories.

A further run of seeds from 820,000 on, with the fix for empty copies, was stopped after 1,500. Seed 820163 [repeats records](bugs/survivors-exchange-tails-repeatedly.md), and 821422 had [a stalled copy](bugs/divergence-blocks-deleted-topic.md).
