# After an election at the origin, a position waits for the copy's next record

Fixed while the origin or [another copy](interceptor-repeats-after-election.md) answers. Found by `chaos`: seeds 31, 32 and 34 violated P5 with 16.8, 17.0 and 19.5 s, although the workers were importing.

## Cause

A position in a later leader epoch than a copy's end may have replaced that end, so it stayed at the group's offset until the copy advanced.
In a backlog or during a fault, that takes a long time. Every takeover began the wait again.

I inferred this from the logs of seeds 31 and 32, and did not examine 34. A temporary trace then showed such waits in new runs of all three.

## Fix

The target asks a worker of the origin whether its log has both the position's epoch and the copy's end. A restore reuses epochs, so `CopyEndVerifier` also looks for a later timestamp
below that end, and then compares the last record. `StalledCopyAgeTest.positionReachesTheCopyEndAfterACleanElection` failed without it.

| Option | Outcome |
|---|---|
| The epoch's start offset in the checkpoint | Not built. Its details are part of the version, so each election would store every position again. It would also work for a dark origin. |
| Timestamps alone | All 19 verdicts of seed 31 were negative. Its records have old timestamps, and its transaction markers current ones. |
| Always comparing the record | Not built: one fetch per partition and worker |

## A second bug

Commands look up a copy's end with the maximum leader epoch. `CopyEndValidation` recorded that epoch, and then took no election for a new one, so a position could pass a lost tail.
Found by reading; `CopyEndQueryTest.lookupOfTheCopyEndHidesNoLaterElection` failed before.

## Cost and limits

Four batched lookups at the origin per waiting copy and worker, and [often a fetch](copy-end-with-old-timestamps.md). The position still waits while each site with that epoch is unreachable or runs `a6ff76c`, and if the copy's last record has no timestamp.
A restored origin whose new records are backdated is taken for intact until the sink has compared its last record.

## Wrong guess

That saturation and consecutive takeovers explained all violations of `chaos`.
