# The record path at its limits on one machine

## Method

Each run used the testbed's three sites with one replica, on four vCPUs that brokers, workers, shaper and load shared, on a busy machine. Each figure is from one run, and says little about speed.
Values were random bytes with a sequence number per partition, and a stock consumer read every copy at the end. **In every run below, each copy had every record once and in order, and no worker exited.**
Checkpoint ages are those of stock consumers, one per partition of `__consumer_offsets`. Use of the budget is from the shaper's counters, in IP bytes.

## Backlogs

| Load | Fault | Result |
|---|---|---|
| 5 GB in one partition, 400 Mbit/s | Both of Harbor's workers killed in turn; then 180 instead of 90 ms | 120 s. Most seconds used 94 to 97%. Twice the backlog yielded to positions for 6 to 9 s. Checkpoints were at most 0.8 s old. |
| 10 million records of 8 bytes in one partition | | 15 s |
| 1.8 GB in 300 partitions, 100 Mbit/s | North goes dark in Harbor's backlog | Nothing for 6 s, then 97% from East |
| | And both of East's workers are killed | Nothing until they had started, then 97% |
| | And both of Harbor's workers are killed | Nothing until they had started, **49% for 18 s**, then 97% |
| | And Harbor's workers are restarted in turn | At least 90% |
| 1.3 GB in 200 partitions, 40 Mbit/s, two brokers and workers per site | A source broker is stopped for 0.8 s of each second | 89 to 96%; checkpoints 1.1 s |
| | A source worker likewise | 50 to 62% for 5 s, until it had left its group; then 96% |
| | A source worker is stopped for 2.5 s of each 3.5 s | 0 to 62% for 7 s; checkpoints 3.1 s |
| | A target broker is stopped for 2 s of each 2.5 s | 90 to 96% |
| | A target worker is stopped for 0.8 s of each second | 80 to 91% for 6 s |

Each slowdown's effect ended with it.

**Half of the budget while a site is dark.** An earlier test saw 25 to 45% while one site was dark and another's workers restarted. That is the [bridge](budget-leases.md#leaders-without-a-coordinator), and it stays.
A leader that has been a member for less than 20 s cannot tell killed predecessors from ones that are cut off together with the dark site, and those may continue their leases at half their rates for that long.
Granting more would break P6 in that twin. It costs 10 s of the budget, and only if the new leader has itself just started.
