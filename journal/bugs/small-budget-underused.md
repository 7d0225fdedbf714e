# A small budget was used to at most 72%, and `check` assumed all of it

**Found by** an independent test of limits: backlogs moved at 2.3 to 2.6 of 4 Mbit/s.

**Cause.** Every worker has a reserve with which it reconnects without a leader. The reserves take 1 Mbit/s, or a quarter of a budget below 4 Mbit/s, and a margin for starting and evicted workers half as much.
Records could use 40% of their worker's reserve. `check` compared the load with the whole budget, so 3 of 4 Mbit/s passed with a recovery of "3.00 times an outage", although that backlog never shrinks.

**Fix.** A worker whose lease exceeds its reserve fills 70% of the reserve with records, because its control traffic overtakes them within the lease. `check` and the sizing rule use the leasable rate.

| Option | Result |
|---|---|
| 70% (chosen) | Over 78 instead of 72% of 4 Mbit/s, simulated with a backlog at every worker |
| 80%, which is the share of checkpoints | It leaves them nothing while the lease repays a debt. One default seed of `DisturbedSendersTest` also missed its limit of 1.25, with 1.253. Of 16 seeds, 1 missed it with 80%, none with 70%, and 3 without the change. |
| Leasing the reserves of idle workers | Not built. A worker could reconnect only once every lease of its reserve has expired, which takes 7 s after each cut. |
| Smaller reserves | Not built. A handshake takes 45 kB, and a new leader beside old workers would exceed the budget. |

On the testbed, with two workers per site and backlogs in both directions, one run each, the link carried 2.99 and 3.08 of 4 Mbit/s, against 2.89 and 2.91 with release 0.3.0.
All four figures include Ethernet headers, which 0.3.0 did not charge. **A quarter of such a budget thus stays unused.**

**Cost.** None. A backlog at only some workers still leaves the others' reserves unused.

**Tests.** `LinkBudgetsTest.backlogsWithALeaseAlsoUseTheirReserves`, `LoadCheckTest`
