# A reset by deleting one partition's offset reached no other site

**Found by** an independent test of clients. 6 of 12 resets of a Kafka Connect sink by deletion replayed nothing after a move.

| Deleted | Where | Next start | a6ff76c | Now |
|---|---|---|---|---|
| One partition's offset | Where the sink last ran | Elsewhere | Replays if the sink had committed there | Replays |
| The group | Where it last ran | Elsewhere | Replays only partitions that it had committed there | Continues; `inexact` |
| Either | At a former site, after commits elsewhere | There | Continues | Continues |

**Cause.** The first row worked in a6ff76c only because every retired offset of a former subscription was seeded, which also rewound groups that expired at a former site.
Since that was fixed, a seed needed a new member or commit at the deleting site.

**Fix.** Members read whole topics, so deleting some offsets of a subscribed topic is no cleanup. Where the group last ran, such an offset is seeded at once if it was too young to expire.
Otherwise, as after a takeover or 2 hours without a commit, the other sites keep theirs, and the move is `inexact` instead of `ready`.

**Tests.** `FinalDeletionTest.deletedOffsetOfOneSubscribedPartitionIsResetAtAllSites` failed before. The two tests after it cover a whole topic and an old offset. With real Connect workers, 4 of the 12 still replay nothing.

**Cost.** A cleanup that deletes a topic's offsets one request at a time, before the group has run at its new site, makes it repeat those partitions.

**The other rows cannot be fixed.** Each has a twin with the same requests in the same order, for which a6ff76c documents the opposite result.

| Events | As a reset | As its twin |
|---|---|---|
| The group stops at East, is deleted there, and starts at North | Replay | A cleanup before the first start at the new site: "the other sites keep their positions" |
| It stops at East, is deleted at North, and starts there | Replay | A cleanup at a former site, and then a failback: the translation is "committed again" |

Taking either for a reset would make the twin repeat its whole topic, or skip with `latest`. Setting the offsets to 0 works in all 6 cases.
