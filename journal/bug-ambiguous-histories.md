# Histories that Kafka's log cannot tell from harmless ones

**Found by** the independent tests of positions and promises, and by the simulation. All are open. `OpenPositionBugsTest` has a test for each row.

Each row has a twin that leaves the same records in `__consumer_offsets` and needs the opposite result. No fix was built unless the row says so.

| History | Result | Twin | Why the twin wins |
|---|---|---|---|
| A group is deleted at its only site, and its ID is next used at another | It starts at the old offsets | The group is cleaned up at its old site before its first start at the new one | The twin is a documented use, and would skip everything with `latest`. Workers could remove offsets by committing -1. |
| An `assign()` job without leader epochs makes one of its first four commits at a site, which is then cut off | All sites return to that commit | An operator resets the group there and corrects the reset | The twin would skip its replay |
| Independent jobs share a group ID and take turns | One skips what the other read | A group that moves back and forth | The twin is the product's purpose |
| A paused `assign()` consumer commits over a translated rewind | The rewind is lost | A new consumer starts on the rewind and catches up before its first commit | The twin is the usual replay of a short topic, and would replay after every stop |
| A paused `assign()` consumer commits below a translation | All sites return to that commit | A replay from the offset at which the group left that site | The twin would skip its replay. [A fix](bug-false-rewinds.md) was built and undone. |
| Unread commits are compacted while a site has no worker, and the group moves on | All sites return to the remaining commit | Those commits included a rewind | The twin would skip its replay. [A fix](bug-false-rewinds.md) was built and undone. |
| A group's first commits are made at two sites before either is translated | A conflict, and repeats until it is resolved | Two independent applications | The twin would skip records |
| A site fails before a new group's first checkpoint has left it | No position, so `latest` skips | A group that never existed | No other site has any record of the group |
