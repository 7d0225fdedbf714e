# Decisions that hold for a whole group

## Problem

Owners, moves, conflicts and trials are decided for a group, but were recorded in its positions. An independent test found that each failed in a partition that was idle or appeared later:
[owners](bugs/owner-follows-in-some-partitions.md), [reloads](bugs/protection-lowers-translation.md), [conflicts](bugs/conflict-skips-idle-partition.md) and [trials](bugs/trial-kept-in-other-partitions.md).
The position simulation had found none of them. Its partitions all had traffic, and it counted a record as processed whichever consumer had read it.

## Options

| Decision | Option | Result |
|---|---|---|
| Accepted move | Copy the other sites' checkpoints as this site's at the command | Rejected on paper. The verdict would lose their source, and with it the checks for a dark site and for stranded output. |
| | Keep the flag in each position, and clear all at the first commit | Rejected on paper. It misses new partitions, and the idle ones then fall back to the site's old checkpoint. |
| | One stored fact, and adoption of the translations once it ends | Chosen. |
| Adoption | At the events that start a protection | Rejected on paper. An upgrade or a restart with another file is no event. |
| | In the planner, whenever the accepted checkpoints would undo the translation | Chosen. |
| Conflict | Declare it in every position | Rejected on paper. It misses later partitions, and needs a stored rewind for each. |
| | A replicated field in the group's facts | Rejected on paper. Its end needs a protocol, and workers of 0.3.0 would drop it. |
| | Count the participants of the positions' own conflicts | Chosen. It needs no format, and ends when those do. |
| Trial | Translate no later run while the group runs here | Rejected on paper, except in new topics. Consumers that share an ID and move partition by partition would get no positions. |
| | Supersede the trial wherever it has committed | Chosen. The offset in `__consumer_offsets` at which the later run became known shows which translations are older than it. |

The trial is still superseded position by position, because each site must lower its offset, and only a lineage can do that. A checkpoint of a trial that arrives after the override is therefore discarded only if production advances behind it.

## Wrong guesses

- A discarded trial that began with a rewind was first reported as `position_rewind_overridden`. Seeds 555 and 759 showed that this also names a real seek whose replay has passed the earlier run, so the report remains with `groups.max-overlap`.
- The log start that replaces a trial was first a seed. Seed 397 showed that no site then reported the rewind.

## Formats

`StoredGroup` has two new fields. Workers of 0.3.0 ignore them, and still find the flag of an accepted move in stored positions. That flag is not read any more: a translation that it permitted is adopted.

## Simulation

`GroupDecisionSimulationTest` tracks what one application has processed, apart from trials and other jobs under its ID. It has idle and late partitions, four kinds of client, `groups.latest`, owners, reloads and conflicts.
On 0.3.0, one episode of each kind failed in 4 (`RESTART`), 0 (`PLANNED_MOVE`), 19 (`RELOAD`), 10 (`OTHER_JOB`), 10 (`TRIAL`) and 17 (`CONFLICT`) of 19 seeds. At d2903680, 2,000 new seeds of three episodes passed.
It found that an owner fell back to the log start once another job had replaced the `groups.latest` seed that it held (seed 1041), and that an `assign()` trial at the owner was not counted as a run (seed 556). Both are fixed.
It permits repeats after another job or trial that has neither members nor leader epochs, whose first commit is [a rewind](bugs/ambiguous-histories.md).

At d2903680, seeds 700000 to 702999 of the position simulation had no skip, lost rewind or false success, and 1,000 of the history simulation passed. Eight had repeats or late positions, seven of them also without these changes.
The eighth, 702117, is an aborted move whose override now reaches a partition in which the earlier run had no offset. It repeats from the log start, and reports that.
