# Wrong reports in further simulation seeds

Partly open. **Found by** seeds 1,000 to 12,999 of the position simulation, in which `failover` never exited with 0 wrongly. They were traced at fbf51744.

| Report | Seeds | Cause |
|---|---|---|
| Too low an age | 111, 1385, 3181, 7213, 10571 | [A position below a stalled copy's end](age-of-position-below-stalled-copy-end.md) |
| Too low an age | 12593 | [A stale leader epoch](stale-epoch-after-restart.md) |
| Too low an age | 3454 | A checkpoint that waits for the end of local activity is stored only with the next snapshot. A takeover loses it, and its source is unreachable. |
| `conflict resolved` for an exact move | 5616, 11690 | [Two first starts](ambiguous-histories.md), and [compacted commits after a state loss](lost-site-state.md) |
| `checkpoint pending` until the timeout | 1447 | [Fixed](start-id-oscillates.md) |

**Failed attempt at seed 3454.** A successor added the snapshot interval of 10 s to the age that it inherits. The scripted history then passed, but `TakeoverStatusTest.ageContinuesAfterAPromptTakeover`
reported 14.5 s instead of 4.5 s. Every takeover would look like a miss of P5, because a successor cannot know whether a checkpoint was lost, so it was undone. Storing such checkpoints every 0.5 s would multiply the snapshots by 20 during mass moves, which already miss P5.
The [fix](../check-verdicts.md) adds the interval only while the source is unreachable, when P5 does not apply.

One seed of 5,000 had too low an age after the oracle had lost its exemption for takeovers. A position was pending across a takeover, and the shard restarted several times.
From reading, its age then continues from the last restart instead of the stored value. That has neither a fix nor a scripted test.

A false success after a deletion is [fixed](stale-log-start-in-first-answer.md).

At fb9c3faa, `failover` refused an exact move in 13 of 100,000 seeds:

| State | Seeds | Cause |
|---|---|---|
| `conflict resolved` | 5580, 9653, 29104, 35526, 56630, 91714, 96244 | [Two first starts](ambiguous-histories.md), in the six that were read |
| `would skip` | 14625, 19650, 40490, 57021 | All follow a deleted copy. The group probably last ran while that copy was absent, so its pattern looks like a plain subscription. |
| `checkpoint pending` until the timeout | 13171, 17675 | Fixed since: [endless exports](start-id-oscillates.md), and [a lost wake-up](commit-conversion-never-resumes.md) |
