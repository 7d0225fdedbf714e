# A trial under the production group's ID

## Problem

A trial at East reads to the log end and stops, while production goes on at North. If production restarted within `groups.max-overlap`, it continued at the trial's offsets, and skipped 930 of 1,000 records.
[The earlier proof](position-verdict.md) called that unavoidable: an aborted move leaves the same records, and P5 wants East's position for it.

That proof shows only that one of the two must lose. The old consumers of an aborted move repeat East's records anyway unless they restart, and the rule for ambiguous histories prefers repeats.

## Options

| Option | Result |
|---|---|
| North overrides once East's checkpoint has not changed for some seconds | Rejected on paper. A caught-up East looks like a stopped one, so a rolling move would be rewound. |
| Declare a conflict | Rejected on paper. It lasts until a command, also after an aborted move. |
| East withdraws its checkpoints | Rejected on paper. It needs no new field, but a partition that production has not committed for long would return to North's old checkpoint. |
| East reports that it has stopped, and North overrides | In a rolling move from East to North, North starts behind and East stops too. |
| The same, only if East's run began later | Chosen. |

## Design

`GroupFacts.runs` is a logical clock per site. The first member, or a commit without members that replaces a translation after a move, takes a value above all known ones.

1. East has no member and no recent commit, and imports an advance of an earlier run that is behind its own commit. It marks its run as outlasted.
2. North's next advance supersedes the trial in all partitions, as it does after `groups.max-overlap`.

Production must thus commit twice after the trial's end, or after the link's return. One commit is not enough, because the last commit of a closing consumer would then rewind a short job that has moved.
A site that returns from an outage starts a run that is not earlier than the survivor's, so its consumers do not discard the outage's progress at once.

## Cost, and what remains

- An aborted move repeats what the new site has processed, and reports `position_rewound`. The simulation's oracle required East's position there, in 15 of 3,000 seeds, and now permits the rewind.
- Each start of a group changes its facts, which all sites store.
- Production that stops during the trial, or commits at most once after it, still skips. Its records equal those of a rolling move followed by a failback, which is the product's purpose.
- If production's members all leave and return during the trial, its run is the later one, and only `groups.max-overlap` applies.
