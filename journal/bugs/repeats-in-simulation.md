# Repeats beyond the bound in 59 of 100,000 simulated histories

**Found by** `PositionSimulationTest` at fb9c3faa. In 48 of the 59 seeds, the client keeps its first leader epoch. Those were grouped by a temporary trace of the verdicts, and not each read to its end.

| Cause | Seeds | State | Scripted test |
|---|---|---|---|
| The worker has no sample of that epoch, mostly after all workers were killed or their state was lost | 33 | [Open](stale-epoch-after-restart.md) | `OpenTranslationBugTest` |
| No sample is missing; in the traces that were read, the last commit preceded the worker's metadata | 15 | Open after a [failed attempt](stale-epoch-after-restart.md) | `StaleEpochRestartTest` |
| A position waits for an unreachable origin's verdict (45535, 66381, 4793) | 3 | [Fixed](interceptor-repeats-after-election.md) | `StalledCopyAgeTest` |
| A late marker (66375) | 1 | Fixed, below | `MissingMarkerTest` |
| Probably a false conflict after a start without an offset (59854, 60906) | 2 | Not traced further | |
| Takeovers, broker failures, a state loss or a deleted copy (1519, 3073, 4686, 35462, 52076) | 5 | Not traced further | |

## A late marker lowered an offset

**Symptom.** Directly after a takeover, an offset fell from record 32 to 6. With its source unreachable, it stayed there.

**Cause.** A new owner's stored checkpoints can be older than the translations that it replays, so it lowers none of those. The marker of the former owner's last transaction followed the replay, and that translation counted as the new owner's.

**Fix.** `OffsetsTail` decides that by the commit's record, not by its marker.

**Test.** `MissingMarkerTest.lateMarkerOfAFormerOwnersTranslationLowersNoOffset`. **Cost.** None.
