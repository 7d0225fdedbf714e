# Wrong reports in further simulation seeds

Partly open. **Found by** seeds 1,000 to 12,999 of the position simulation, in which `failover` never exited with 0 wrongly.

| Report | Seeds | Cause |
|---|---|---|
| Too low an age | 3181; also the pinned seed 111 | [Open](bug-age-of-position-below-stalled-copy-end.md) |
| Too low an age | 1385, 3454, 4866, 4904, 7213, 10571, 12593 | Not traced |
| `conflict resolved` for an exact move | 5616, 11690 | Not traced |
| `checkpoint pending` until the timeout | 1447 | [Fixed](bug-start-id-oscillates.md) |

**Tests.** The traced causes have scripted tests. For the others, seeds 3454 and 5616 are expected to fail in `PositionSimulationTest`; a change of the position code can change their histories.
