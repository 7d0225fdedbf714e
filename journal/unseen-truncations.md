# Truncations that a site did not see

## A target that never learned of the truncation

Seed 3077 of `TranslationSimulationTest` skipped a lost tail that only the target held. The committing site had lagged behind the truncation,
and the topic was recreated before the target fetched again. That seed later passed without a fix, so a pinned seed alone is a weak test.
Seeds 10581, 12130 and 16674 of the first 20,000 had the same kind of skip, and two scenario tests now state it directly.

| Option | Result |
|---|---|
| Send the start of each leader epoch with every commit | Exact in all cases. Not built: the list differs by partition, grows with each broker restart, and would be stored and sent with every position. |
| Distrust every epoch that the copy has not reached | Not built: each clean election would move a lagging copy's groups to its log start. |
| Distrust it if the position is below the copy's end, which proves a truncation, or if the incarnation is closed | Chosen. It needs no format change. It repeats a former incarnation if that had a leader change beyond the target's end. |

A position at or beyond the end of a current incarnation still passes an unknown lost tail. Only the first option closes that.

## The oracle's two exemptions

- **A lost point of divergence** ended the whole check. Without the exemption, 31 of 20,000 seeds skip one to four records, so it does hide skips.
  Headers show no divergence if the next copied record has a higher offset than the lost tail. The exemption now covers only the records of that tail.
  The first option above would close this too. Treating each replayed epoch change as a divergence would rewind groups after ordinary crashes.
  The exemption also missed a second divergence at the same point, which failed seeds 4504, 14447 and 19827 for a safe early stop.
  An early stop is now accepted before a segment without a point of divergence, and no longer wherever one was lost.
- **An unknown lost epoch** only permits an early stop. It applies after the check for skips, and hides none.

## Stale leader epochs

The first rule took record timestamps before the commit as evidence that the consumer had read those records. Producers choose timestamps, and
a copy keeps its origin's, so replacements of a lost tail can look arbitrarily old. Offset 150 in a tail lost at 100 then converted as exact.

- Ignoring an epoch now needs evidence from the worker itself: samples of the log end up to the leader change, or five minutes on its clock.
  Timestamps can only count against a commit. Future timestamps therefore delay it by five minutes instead of five minutes plus their lead.
- Sampling only partitions with commits would miss a group whose first commit follows the restart. All mirrored partitions are sampled, in batched
  requests every 5 s. That cost was not measured.
- Sampling only on the timer failed seed 679 of `PositionSimulationTest`, where a leader changes just after the workers start. A new epoch is now sampled at once.
- Waiting five minutes in every case has no window after the last sample, but stops a Sarama client's position after each broker restart.
- The cost: a worker that starts after the leader change has no samples, so it exports such a client at its epoch's end for five minutes.
  Storing the verdict with the position would avoid that, and was not built.
