# Lost tails that a copy has passed

## Problem

At `31c76019`, 22 of 28,000 seeds of `SurvivorSimulationTest` failed, and 34 more missed P8 without history IDs. Most misses had no incident, because the only audit began at an unanswered gap
and trusted the offset map that had caused the miss. `/ready` answered 200 even with an incident. [Copying from a peer](peer-copies.md) has the design.

## Causes

The seeds are those of the code in which each was found. Any change of timing gives a seed another history, so `PeerCopyTest` has a fixed case for the first six rows. That of the second also passes without its change.

| Seeds | Cause | Change |
|---|---|---|
| 200234, 204193, 206148, 213096, 223720 | A claim excludes a killed worker's last batch only with the next append. The batch had usually arrived, but the idle copy had not been read again. | A question at a gap makes the writer start its own epoch, or read the log if no marker can be written |
| 201041, 201363, 208226, 216293 | The peer answered while its queue held lost records. Leader epochs did not show that after a restore. | The site with the earlier knowledge waits: by history IDs, then by who is served, then by epochs |
| 201744, 227822 | A stream that continued after a marker took the offset before its segment for a trimmed record | The scan accepts the record that the search has judged |
| 15039, 9081, 11524, 13530, 14460 (skips) | A restored log inherited the ID of a lost epoch, so the peer took the target to hold the first part of the replacement | A later segment is offered from its start, unless the origin has validated the position |
| None; found by reading | With four sites, a peer's stream passed an epoch whose tail a third peer held | The other peers are asked at each new epoch of a stream, for earlier epochs only |
| None; found by reading | A peer that had missed a tombstone passed its gap on | A target beyond `delete.retention.ms` waits for the origin at every skipped offset |
| 215988 | An epoch began with aborted records, so the question had no record to compare | It is repeated at the first record |
| 212296, 20898 | The target lacked the new epoch's ID | Another epoch at that offset, or an entry that cuts the epoch short, shows the loss too |
| 212351, 214422 | A segment that began after held records had no accepted parent | A proven start suffices |
| 10737, 1011648 | Two IDs of one epoch start named different records, or the last record had no ID | A differing record refutes only the IDs that claimed it; a lost last segment is searched by timestamps |
| 1011012, 1011091 (skips) | Without IDs, a segment that merely spanned the start counted as the parent | Every possible parent must be held, and one that ends at the start is preferred |
| 1011225, 1011370 (skips) | An earlier timestamp counted as proof that the target had a record | The request has the end of each leader epoch, which limits the start |

The change for four sites at first kept every replacement site empty, which an operator's drill found. At offset 0, the question counted the stream's own first record as lost, so each answer replaced the stream.
Its only test had a compacted topic and a started copy. That offset is no longer a gap, and a stream is replaced at most once per position. `longer_copy_at_peer` also ended when a stream was received, and now lasts until it is appended.

## The audit

| Option | Verdict |
|---|---|
| Append a passed tail late | Rejected again. It would heal every cause at once, but a compacted copy would get old values after new ones, and the copies would differ in order. |
| Compare the offset maps | The former audit. It repeats the mistake that it should find. |
| Stream each doubtful tail, and drop the held records | It interrupts the origin's stream, and without IDs it transfers whole segments. |
| **The peer names the last record of each lost segment, and the target searches its copy for it** | Chosen. A copy that has a record has its predecessors. Segments that IDs prove cost no read. |

It runs 5 s after each gap, after a topic's deletion, and after each takeover of a copy that has had a second leader epoch. A record must be missing in two rounds, between which the copy was current.
The incident's ID is derived from that record, so an acknowledgement lasts. The cost of the additional request per partition was not measured.

Wrong guesses:

- A hole of a compacted copy whose epochs fit is a held record. Seeds 299 and 2774 were then silent. Doubt is now reported.
- Only a copy with several segments needs an audit after a takeover. The copy that has missed a tail usually has one.
- A lost tail ends a segment. An origin that has deleted the position cannot report the divergence, so one can precede a loss.

Without IDs, compaction can hide a divergence from the holder itself. Its tail is then inside a current segment, and no audit sees it.

## Unanswered gaps that are harmless

Once `peer_unanswered` blocked `/ready` and moves, one broker restart at a survivor made every group unready for as long as a third site was dark.

| Evidence | Verdict |
|---|---|
| The origin has several replicas and no unclean elections, and the epoch rose by one | Kept. A log loses records only without a leader, which has an epoch of its own. It does not cover one replica. |
| The target was current shortly before the gap | Rejected. An idle target also becomes current after the loss. |
| The target was current while the peer went dark, and the origin has not reached the peer since | Kept, also for a partition that is newer than the outage. A takeover at either site forgets it, and the incident is then reported. |

## Topics that a target never knew

The peers' topic lists were requested only while an origin was unreachable. They now always are, and mark the topics that the origin no longer exports. A target creates such a copy unless its catalog
has an entry for it, so a copy that an operator has deleted stays deleted. With an authorizer at the peer, the copy is withheld and named, because the origin's ACLs are gone.

An unanswered `former_topic_unfinished` is settled by the same audit. If the peer knew a later topic ID, a deleted copy of a lost origin was not created again, and the new topic's additional partitions were never added. The IDs no longer have to match.

A peer also applied only its own file. With one path cut, it served a topic that the origin's `flows` withheld. It now follows the origin's stored list of targets too.

## Seeds

The code is that of the change for replacement sites. The run ended for lack of CPU time, at about 15 seeds per core and second, so 100,000 seeds without a violation are not reached.

| Seeds | Skips or repeats | Other failures | P8 missed without IDs, counted apart; all were reported |
|---|---|---|---|
| About 25,600, from 0 and from 100,000 on | 0 | 6 | 23 |
| 1,060 with repeated unclean elections | 0 | 0 | 14 |

| Seed | Failure |
|---|---|
| 100119 | P8 was missed without a report. In a compacted topic, a site took an earlier history with the same leader epoch for its anchor, which relabelled its tail. |
| 105536, 108735 | P8 was missed, after a loss and after a recreation, without `records_only_at_peer`. Not traced. |
| 106651 | P8 was missed without IDs, and reported |
| 106916 | An empty copy waited for its dark origin, because the peer's copy starts above offset 0 |
| 5922 | `peer_unanswered` stayed beside `longer_copy_at_peer`, for records that the copy had indeed passed |

The simulation has three sites, which is why it missed the loop with two peers.
