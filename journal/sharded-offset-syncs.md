# Offset syncs that nothing has to wait for

## Problem

All maps were in one partition and all progress in another, and every takeover waited for both. In the simulation, a0effeb
opened no recorder while the first had no leader. A position also stayed clamped at 11 instead of 16 when its sink crashed
before it reported progress. So each position depended on two unrelated partitions and on one worker.

## Options

Only the last was built. The other figures are arithmetic for 6,000 copies with 5 records/s of 1 KB.

| Option | A position also depends on | Cost |
|---|---|---|
| Shards alone | One sync partition: 7.5% more positions per failed broker of 40 | Up to 1.2 MB/s per worker, as before |
| Ask the sink's owner | That worker: a crash adds its eviction and the takeover | A new protocol, and still a second path for the crash and for 0.1.0 owners |
| Read only headers | Nothing | Up to 30 MB/s per worker, because Kafka cannot fetch headers without values |
| **Shards, and headers while they are late** | Nothing | As the first, and one batched ListOffsets per waiting partition and second |

The chosen option does not reduce what a worker reads if its groups consume every shard, which is usual with few workers. Asking
the owner would move the same information to it. In the simulation, an unreported record is translated within 1.6 s.

## Wrong guesses

- "The syncs can be recomputed" is false for a copy whose last records were deleted, and for an empty one with `start: latest`. A takeover
  without syncs therefore proves that only markers follow the last header, and waits otherwise.
- A map that is rebuilt from headers has a later version than the stored one, and would replace its segments and losses. The
  recorder stores nothing until it has merged the stored map.
- The simulation found three bugs once it could take the sync partition offline. Seed 379: retention emptied the recovered prefix
  before the merge, and the sink copied records again. Seed 9581: the stored map had an empty last segment that the rebuilt one lacked.
  Seed 1496: a translation from headers was not invalidated when a new owner copied compacted records again.
- More partitions in the old topic would have made 0.1.0 workers miss records. A second topic, written beside the old one while such a worker is
  in the assignment, needs no migration step.

## Stale leader epochs

a0effeb converted offset 81 with a stale epoch to origin offset 110 instead of 180. Ignoring epochs would skip the records that replace a lost
tail, and the two cases leave the same log. Only time separates them: a commit cannot follow records that were written after it.

The highest offset that was committed in an epoch looked like proof of a truncation. It is not, because a stale client keeps committing
the epoch while the worker's metadata is stale too. An offset counts only if a later metadata request still showed the epoch.

## Gaps

The first idea was to send the intervals that the committing site lacks. A copy that lagged behind a truncation does not know that
there was one, so it has nothing to send. It sends where each of its segments ends, and the target compares its own segments with that.
Holding commits of the origin too would stop every group's positions for a retention period after each unclean election.

The scenario tests passed, but a second, independently lagging copy in the simulation failed 57 of 3,000 seeds. Some were a real skip: a copy
that starts a new incarnation above offset 0 also lacks the records before that. Some stopped in a lost tail that the other site had read, because
a later loss covered the same offsets. Both are fixed. The remainder cannot be decided from a map, and the oracle exempts them: a point of
divergence that a crash kept out of the syncs, and a position in a lost epoch of which the target has no record.

Of seeds 0 to 3,999, seed 3077 still failed, and it was a real skip. The target held a lost tail and never learned of the truncation, because the topic was
recreated first. The committing site had lagged behind the truncation, so it sent no gap. [unseen-truncations.md](unseen-truncations.md) continues this and the preceding section.
