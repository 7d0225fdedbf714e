# Checking consumer moves and upgrades on real brokers

## Problem

The checker modelled a group as being at one site, with a position that only rises. It could not express overlapping consumers, and it compared
positions with the highest commit, so a lost rewind was invisible. a0effeb passed 625 faults while ordinary moves repeated or skipped thousands of records.

## Options

| Option | Result |
|---|---|
| Extend `PositionHistory` with several active sites and rewinds | It is sized for 200,000 positions, and its partitions are fixed at the start. New partitions and deleted copies would also disturb the record checks of the shared topics. |
| Compare fetched offsets with a model of the merge rule | The model would share the rule's mistakes |
| Own topics per move, judged by the records that stock consumers receive | Chosen. `MoveHistory` knows nothing of versions. |

The moves are not fault kinds, because new kinds would change what every existing seed injects. They run concurrently and share one link outage,
so all ten take about a minute.

## Results on a0effeb

One run, seed 4, 10 records/s per partition. The figures are each group's first violation, in one partition.

| Move | Result |
|---|---|
| `overlap` | Started at record 133 instead of 253 or later |
| `rapid` | 48 instead of the site's own commit of 50 |
| `old-consumer` | 38 instead of 50 |
| `both-sides` | 340 instead of 360 |
| `trial-run` | 131 instead of 199 |
| `new-partitions` | Skipped 108 |
| `new-origin` | Skipped 349 |
| `deleted-copy` | Skipped 439 |
| `rewind`, `clamped-failback` | Held |

I expected `clamped-failback` to fail too. A small topic's backlog arrives at once, so the move cuts one path to keep the positions clamped.
The consumer then commits the clamped offset unchanged, which a0effeb does not take for progress.
