# Histories that Kafka's log cannot tell from harmless ones

**Found by** the independent tests of positions and promises, and by the simulation. All are unavoidable. `OpenPositionBugsTest` has a test for each row.

Each row has a twin that leaves the same records in `__consumer_offsets` and needs the opposite result. No fix was built unless the row says so.

| History | Result | Twin | Why the twin wins |
|---|---|---|---|
| A group is deleted at its only site, and its ID is next used at another | It starts at the old offsets | The group is cleaned up at its old site before its first start at the new one | The twin is a documented use, and would skip everything with `latest`. Workers could remove offsets by committing -1. |
| An `assign()` job without leader epochs makes one of its first four commits at a site, which is then cut off | All sites return to that commit | An operator resets the group there and corrects the reset | The twin would skip its replay |
| Independent jobs share a group ID and take turns | One skips what the other read | A group that moves back and forth | The twin is the product's purpose |
| A paused `assign()` consumer commits over a translated rewind | The rewind is lost | A new consumer starts on the rewind and catches up before its first commit | The twin is the usual replay of a short topic, and would replay after every stop |
| An `assign()` consumer without leader epochs stops. Within 7 s, Kafka's tool resets the group there to a higher offset, below another site's new commit (seed 7006714). | The reset is lost, and `failover` succeeds. Every passed record was processed. | That consumer's last commit in a rolling move | The twin is plain use, and would rewind every such move. `reset-offsets` is not affected. |
| An `assign()` consumer starts on one reset, and a second, higher one arrives before its first commit (seed 7020899 with only `REWIND` episodes) | The records that it read before the second reset are not read again, and `failover` succeeds | It starts after both resets | The twin is the documented use. Its replay would be repeated after every stop, for `groups.max-overlap`. |
| A paused `assign()` consumer commits below a translation | All sites return to that commit | A replay from the offset at which the group left that site | The twin would skip its replay. [A fix](false-rewinds.md) was built and undone. |
| Unread commits are compacted while a site has no worker, and the group moves on | All sites return to the remaining commit | Those commits included a rewind | The twin would skip its replay. [A fix](false-rewinds.md) was built and undone. |
| A group's first commits are made at two sites before either is translated | A conflict, and repeats until it is resolved | Two independent applications | The twin would skip records |
| A site fails before a new group's first checkpoint has left it | No position, so `latest` skips | A group that never existed | No other site has any record of the group |
| That checkpoint reached one site, which is cut off before [the relay](../checkpoint-relay.md) starts (seed 72902 at 238b0221) | The same at the third site | The same | No reachable site has the checkpoint. An immediate relay would shorten the 6 s to one hop, and send every first checkpoint twice. It was not built, so this row is listed as an open bug. |

## A conflict instead of the lost rewind

An experiment declared a conflict when a consumer without members commits at or beyond its site's last commit, over a translated rewind below that. The fourth row then kept its rewind at the other sites, and 500 simulation seeds showed no new violation.
It was not adopted: the twin, an `assign()` job that catches up before its first commit, would get a conflict that its start gate refuses, and the experiment did not run on real brokers.

## Reports

The false and lost rewinds above were silent: `status` had no problem, and `/ready` no remark. On a single cluster too, such a commit replaces the offset, and no result is right for both twins. They are now reported.

| Problem | Condition | Ends |
|---|---|---|
| `position_rewind_ambiguous`, at every site and in the body of `/ready` | A rewind is not below its site's last commit, and replaces a compacted offset or a translation that its consumer may not have fetched | When no site's commit is further, or with a reset |
| `position_replay_unconfirmed`, at the committing site | The first commit over a translated rewind reaches the site's last one, and its consumer may not have fetched the rewind | After one to two hours, or with a takeover |

The first report ended early once the replay ran at the site that had been furthest (seeds 7534, 30871, 37276, 82669 and 91091 at fb9c3faa). That offset is now stored; `AmbiguousRewindTest.reportOutlastsAReplayAtTheSiteThatWasFurthest` failed before.

The harmless twins are reported too. A rewind that a consumer without any local commit overwrites is still silent. The tests are `AmbiguousRewindTest` and the simulation's oracle `FALSE_REWIND_REPORTED`.

Removing the simulation's exemption for backward commits showed one more such history: a member starts without an offset, a translation fills it in, and the member's first commit is below that.
Taking it for an advance would skip the records between the two sites' starts, so it stays a rewind and is reported.

## `position_rewound` after the benchmark's moves

All four runs on 40 brokers per site reported it for about ten seconds after the failover, and again after the failback, for groups that nobody had reset. The load's lightweight groups commit without members and without a leader epoch.
Their first commit at a new site therefore equals an operator's reset, and lowers the other sites if the group has started on an old or clamped translation.
The report is accurate, and the result is repeats. [Later traces](translation-before-first-commit.md#the-benchmarks-moves) show three variants.

An independent model's review could not break the twins of seeds 7006714 and 7020899. Their row remains a bug, because [the guarantees](../../docs/guarantees.md#ambiguous-histories) promise the side that repeats or refuses.
