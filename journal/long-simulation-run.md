# 100,000 simulation seeds

    mvn -Dquick -pl worker -am test -Dtest='*SimulationTest' -Dsimulation.seedCount=100000

## Results

No limit was changed. The run at `a201083` had idle priority on a fully loaded machine, and was stopped after 18 minutes. Positions
alone take more than an hour of CPU time.

| Simulation | First run, `90b5db5` | All seeds passed at | `a201083` |
|---|---|---|---|
| Sink | Passed | `90b5db5` | 100,000 passed |
| Data lane | Passed | `90b5db5` | 100,000 passed |
| Budget | Seed 58557: utilization 94.9%, expected 95% | `989e942` | Not finished |
| Membership | Seed 7819: an assignment took 0.31 s, expected 0.29 s | `83c5a74` | Not finished |
| Positions | Seed 7467: a position was behind after 10 s | `654b8d4` | 10,000 passed |
| Translation | Seed 90803: a position repeated records | `654b8d4` | 100,000 passed |

At `4f03a46`, positions passed all 100,000 seeds again, and membership failed seeds 6342 and 56590. The latest runs follow. Between
them, connection attempts changed, which all but the sink's and the translation's simulations use. The second had two cores for 15 minutes.

| Simulation | 100,000 seeds at `d5e4d36` | 10,000 seeds at `5bdfbf1` |
|---|---|---|
| Sink | Passed | Passed |
| Restore | Passed | Passed |
| Data lane | Passed | Passed |
| Budget | Passed | Passed |
| Membership | Passed | Passed |
| Positions | Seed 46548 failed; it passes with the test of `4891cce` | Not finished |
| Translation | Passed | Not run; its classes are unchanged |

At `a009f58`, the sink and position simulations, which now also drop markers, passed 30,000 seeds each. An attempt at 100,000 was stopped after 10 minutes without a result.

A simulation used to stop at its first failing seed, which hid four more in translation, and violations of the budget
([budget-leases.md](budget-leases.md)). It now reports up to 20.

## Causes

| Seeds | Cause | Fix |
|---|---|---|
| Positions 7467 | A moving `assign()` group came back to one site at equal intervals, once after a rewind. It looked like one consumer with a slow commit interval, which is protected until its next commit is due. | A commit below the site's last one, over a translation, counts as a move |
| Membership 7819 | A lost wake-up | `83c5a74` |
| Membership 6342, 56590 | A [deleted group's generation](membership-and-eviction.md#a-deleted-groups-generation) delayed the next assignment by 2 s | `bb282ca` |
| Positions 46548 | The test resolves conflicts after one commit. Its consumer skipped that commit, because an open transaction blocked its offset fetch. The next one started a [false conflict](position-conflicts.md#conflicts), which held a third site at the lower position. | The simulated consumer retries the fetch |
| Translation 90803 | A new owner copied deleted records again. Its map had the same segments, so no translation was invalidated. | Another owner's map must contain the previous map's last record |
| Translation 89421 | The same, but header searches kept the old ranges | They are discarded too |
| Translation 23622, 55795, 71048 | After a truncation, an owner copied compacted records again, and a power loss took its map. The next owner recovered from an older map and took the repeats for a new segment. | The recovery cuts the map at the first repeated record and reads the headers from there |

The first guess for seed 7467 was that it showed the known cost of protecting slow consumers ([position-skips.md](position-skips.md)).
That cost remains, but this history could be told apart.
