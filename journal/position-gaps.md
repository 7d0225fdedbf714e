# Gaps across the histories of an origin

## Problem

With four episodes, 7 of the history seeds 100,000 to 100,999 skipped records at 3bccda92. Five had a raised start beside a restore or a lost tail.
A restored origin reuses leader epochs and offsets, and three rules compared offsets without asking whether they name the same records:

| Rule | Skip |
|---|---|
| A copy's commit has the copy's lost-tail gaps, which show how much of a tail the copy once had | A consumer that started after the deleted tail counted as having read it |
| A checkpoint has read a loss if its offset is beyond it | A position in the tail cancelled a loss in the replacement, and the reverse |
| The start of a gap marks the records before it as read | The end of a tail marked the replacement, also in a copy that never had the tail |

## Options

| Option | Result |
|---|---|
| Correct each comparison | Three corrections moved five of the seven skips to a later commit of the same seed. Undone. |
| A history ID on each gap, and sets of record ranges instead of gaps | Not built. Workers of 023d4171, adopted records and late IDs would still need every rule on leader epochs. |
| Move all previous checkpoints to the history of the commit before comparing them | Chosen. It needs only the IDs that positions have, and no format changes. |

## Design

- `GapFinder.moveToHistory` moves a checkpoint of another history to the point of divergence. What it has read beyond that becomes a lost tail, which ends at its first loss. Offsets and losses then all belong to one history.
- A copy's tail ends at the first record that the copy has deleted and no previous checkpoint has read.
- The target no longer unites gaps in origin coordinates. The checkpoints take turns in local offsets: each passes what it has read, from where the others have stopped.
  That deleted `Progress.unite`, `shortenGap`, `hasReadLoss`, `limitToLostTail` and four rules on the start of a replacement.
- The gaps of the site's own checkpoint do not apply below its last commit. Without that, a copy returned to the one record of a tail that it had retained.

## Raised starts

The search then found starts that were not recognized as such.

| History | Rule now |
|---|---|
| The translation was before a gap and at the log start; the group was deleted there; the group was suspended, so its translation was not raised | Every commit that replaces no commit of the site is a start |
| An `assign()` consumer restarts directly after a deletion | So is a commit without members after a pause of `groups.activity-timeout`. It leaves the fast path and waits for a lookup of the log start. |
| A commit follows an observed deletion by less than 7 s | It has a gap, unless it is exactly the log start and has a leader epoch or a transaction. The 7 s timer is deleted. |
| An idle consumer commits exactly the log start, without a leader epoch | It has a gap if the group commits leader epochs |

The third rule reverses an earlier choice. An application that deletes what it has read, and then commits a later offset, leaves the same records as an overtaken one, and now repeats after a move.

A running consumer that commits between a deletion and the next sample of the log start, at most 5 s later, still has no gap. Two ways to close that were rejected on paper:

| Option | Cost |
|---|---|
| Look up the log start after each commit | No commit stays on the fast path, and each waits for a request |
| Remember the commit at the previous sample, and add the gap afterwards | An application that purges after each commit has the same samples, and would hold all other sites for good |

## A history ID that arrives after its sync

In history seed 100452, a copy's map named the ID of a restore before its entry had been read. Leader epochs then decided, and a position in the lost history passed seven replaced records for 1.5 s.
Such a copy now keeps the offsets of positions in its last leader epoch until it has the entry. Keeping all of them made positions wait for the failover of `__sitemirror.histories` after a clean election (seed 293). Identifying the copy's end by the head of the history was tried first, and changed nothing in that seed.
