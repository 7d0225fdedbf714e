# 100,000 simulation seeds

    mvn -Dquick -pl worker -am test -Dtest='*SimulationTest' -Dsimulation.seedCount=100000

One run at `90b5db5`, about 11 minutes on 22 shared cores. A simulation stops at its first failing seed, so only the first two
rows cover all seeds. No limit was changed, and the four failures are open.

| Simulation | Result |
|---|---|
| Sink | Passed |
| Data lane | Passed |
| Budget | Seed 58557: utilization 94.9%, expected 95%. |
| Membership | Seed 7819: a new assignment took 0.31 s, expected 0.29 s. |
| Positions | Seed 7467: an `assign()` group's position at one site was still behind after 10 s (P5). It passes when the protection of consumers with a slow, regular commit interval is disabled, so it is probably that rule's known cost (position-skips.md). |
| Translation | Seed 90803: a position of kind `RAISED` repeats records that the consumer had read. Not diagnosed. |

None of the four is a skipped, lost or duplicated record, or a second over budget.
