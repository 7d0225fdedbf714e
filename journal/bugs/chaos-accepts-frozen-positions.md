# The fault test accepted frozen positions

**Found by** the review of the tests' exemptions.

**Cause.** `ChaosIT` accepted every `WRITE_BLOCKED`, `BUDGET_EXCEEDED`, `CHECKPOINT_TOO_OLD` and `REPEATS_BEYOND_CHECKPOINT`, because a saturated machine violates those bounds. A position had to be right only at the end of the run, after restarts and moves had repaired it. The positions of the consumer moves were not even checked then.

**Fix.** Checks whose result does not depend on speed, apart from a timeout of 3 minutes. Each was run once against a temporarily patched worker.

| Check | Patch | Result |
|---|---|---|
| After each round, every site shows the highest commits until then | Never update the load's imported positions | `Timed out … until the commits of group parcels-group-6 are translated at east` |
| A move that waits for due commits also waits for their translations | The same, for the group of `rapid` | `Timed out … until the due commits of rapid are translated at east`; all violations were of the accepted kinds |
| `POSITION_REGRESSED`: no start below the site's own commit or a fetched position | Overwrite a local commit with offset 1 for 6 s | 1,562 records; the only other violation was `REPEATS_BEYOND_CHECKPOINT` |
| `LinkBudgetIT`: bytes since before a burst are at most the budget × (elapsed time + 1.5 s) | Lease twice the budget | Failed after 7.6 s |
| After each round, each partition's last write is acknowledged | None; only `PositionPromisesTest` shows that it can fail | |

The first version of the third patch did not hold the wrong offset. The next translation replaced it before a consumer started, and the run passed: the check sees a regression only at a start.

A long sliding window in `chaos` was rejected for P6. The load of `ChaosIT` averages a tenth of the budget, so no worker could fail it. A window that begins before its records exist cannot be overfilled by a stall. It misses overruns that are brief or small, and a slow machine makes it less sensitive; only `chaos` on idle cores checks each second.

A move does not wait for an absent position or for a rewind. That would turn a skip into an accepted delay.

**Cost.** `LinkBudgetIT` takes 25 s. `ChaosIT` takes about 190 s with seven moves instead of two. A round can end a few seconds later.

## Other exemptions

| Exemption | Now |
|---|---|
| Every odd record of a compacted topic may be absent | Only if its key was written again. A record dropped after that, in a backlog, still cannot be told from compaction. |
| A late acknowledgement is compared only with the latest offset | Compared with both neighbours |
| One cut path suspends P5 on all links of its site | Only on that path |
| Positions are fetched every 6 s in an outage | Every second in `chaos` and `upgrade-test` |
| No fault before the first translations | Only `dark-site` waits; see [the expected failure](move-before-first-translation.md). The warm-up usually outlasts the first translations anyway. |
| `ChaosIT` omits `new-origin`, `deleted-copy` and `new-partitions` | Kept. They give a new partition 10 s to get a position, so their P4 depends on speed. `chaos` runs them. |
| A broker outage restarts the 10 s of the moves | Kept; no move runs under a broker fault |
| A link outage restarts the age of older commits | Kept; the age until the outage is still checked |
| `bench failures` counts a site without workers as a link outage | Kept; the guarantees list that case as a miss of P5 |
| Any broker outage stops P1's clock for the whole site; clients time out after 3 s | Not attempted |
| Moves wait until commits are due; the load fails back only after `/ready` and never rewinds | Not attempted |
