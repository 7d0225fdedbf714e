# A site missed the event that causes a seed

**Found by** the position simulation (10 of 100,000 seeds at 849e35f9) and by an independent check of client histories.

**Symptom.** A partition had no offset, so a consumer with `latest` would skip up to 28 records.

**Cause.** Seeding reacts to two events, a group's commit and a topic's appearance. In each history below, a site missed one of them.

| Seeds | History | Fix |
|---|---|---|
| 40637, 57851, 68465 | A partition appears during a takeover, and the former owner had stored no list of topics. The first snapshot waited until the monotonic clock read 10 s, which outside the simulation is normally long past. | A new owner stores at once |
| 76220 | The same, after the site has lost that list with its state | The origin marks its seed of a partition that it saw appear after the group, and the group's site then commits it too. Former releases ignore the mark. |
| 48449, 83230 | One link is cut before the group's first commit. The site behind it gets only a third site's seed of an added partition. | During an outage it seeds all origins of that topic |
| 70517 | A cut keeps a new topic from the group's site. The third site reaches both, sees no outage, and learns of the group after the topic. | Polls already carry a site's longest silence. Topics of a third origin that appeared in it are seeded for that site's groups, after 6 s. |
| None | Two origins appear while the group is excluded. It still counted as seeded. | Its inclusion covers the topics since its start |
| None | The group's only topic is recreated with more partitions, or deleted as another origin appears. The new seed is retired with the last commit, before its translation. | The retirement waits for the translation. A partition that has only other sites' retired seeds and never had an offset gets a local one. |

All new seeds of an outage are [presumed](unrelated-new-topic.md): they stay at their site, so a group that never moves gets none.

**Tests.** `MissingSeedTest` has each history, and each failed before. The exclusion also failed on real brokers. The last row is a race, which a rerun on real brokers did not show.

**Cost.** One more snapshot per takeover, and one pass over the shard's groups when an outage begins or ends.

**Wrong guess.** The first three seeds all follow a compaction of `__consumer_offsets`. It plays no part; that episode is merely the earliest that kills all workers.

**Not fixed here.** Seeds 66085, 74061 and 77798 are delays. A site returns, and 1.5 s later a broker with its state or offset sync partitions fails.
The offset in a new copy arrives within a second of that failover's end; see [the state partition](rewind-waits-for-state-partition.md).
The wait for the offset syncs is [fixed](empty-copy-waits-for-syncs.md).

## The other seeds with a deleted copy

| Seeds at 849e35f9 | Cause |
|---|---|
| 40490, 14625, 57021; by its verdict 19650 | A classic consumer starts while the copy is missing, and stops before it discovers the new one. Its subscription equals a plain one, so `failover` reports `would skip`. |
| 56630, 5580 | `failover` resolves a conflict, whose origin was not traced |
| 42464, 28885, 55513, 12317, 13780, 70202 | Probably [a stale leader epoch](stale-epoch-after-restart.md): each has such a client and an election |
| 3073 | A takeover waits for its state partition |
| 35462 | The group starts on a clamped translation of its site's own checkpoint, and its first commit replaces that: 5 more repeats. [Fixed since](takeover-in-refill-lowers-position.md). |
| 37210, 54995 | A reported age is too low; not traced |
