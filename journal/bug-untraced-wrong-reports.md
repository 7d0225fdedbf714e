# Wrong reports in further simulation seeds

Open; no fix was attempted. **Found by** seeds 1,000 to 12,999 of the position simulation, in which `failover` never exited with 0 wrongly.

| Report | Seeds |
|---|---|
| Too low an age | 1385, 3181, 3454, 4866, 4904, 7213, 10571, 12593 |
| `conflict resolved` for an exact move | 5616, 11690 |
| `checkpoint pending` until the timeout | 1447 |

**Test.** `PositionSimulationTest.exactMoveSucceedsAndAgeIsAccurateInFurtherSeeds` is expected to fail.
