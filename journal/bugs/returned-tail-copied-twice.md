# A lost tail that returns is copied twice

`LostTailIT` failed in about half of the full CI runs: after two unclean elections, Harbor had `a2, a3, a4, b2, a2, a3, a4, c5`.

## Causes

The first trace of the test on four loaded cores showed the first cause. `SurvivorSimulation.runUncleanElections` then found the others: 66 of its first 300 seeds failed, 55 of them with a repeat.

| Cause | Change |
|---|---|
| East had resolved its divergence and queued the tail. It chose its probe while the new segment was empty, so the target had passed none of it. Its scan then waited for the append, and served from that probe. | A search ends with the map that it has matched, and runs again after the appends |
| A copy that had returned to the divergence, with no replacement yet, had a position that the origin accepts after the second election. This needs no peer. | `HeldRecordScan` compares the first records of each segment with the earlier segments, whoever sends them |
| The origin kept the replaced epoch as its head if the new leader wrote nothing. Targets then resolved a divergence that did not exist. | The origin checks its head once per leader epoch |

## Wrong guesses

- The returning tail has a leader epoch of its own, and thus a second ID. The earlier fix assumed that. In the test it is in the epoch of the common records.
- A peer can tell from leader epochs what a target holds. The target's comparison replaced that rule, and also ended the repeats of seeds 6227 and 32178.
- Dropping held records is enough. Each such offer added two segments, and the peer repeated it until the map had evicted the segment with the records. A restart now takes effect only with a new record, and the next request declines the offer.
- Searching again after each append is cheap. It made one search per batch.
