# Thousands of groups that change at once are imported late

Open. Found by `bench failures` and `bench recovery`: checkpoints are 13 to 24 s old after the return of a site with three brokers, and over 10 s when all groups first commit or move together.

## Cause

A `TxnOffsetCommit` names one group, so an import takes at least the number of groups divided by the rate at which the brokers answer. After a return, one cold broker answered about 120 per second.

In `bench recovery --kill-worker`, all 20,000 groups first commit within 5 s, on JVMs that are a minute old. In six runs of a6ff76c and f15fa78, 30 to 32 of 32 vCPUs were busy then.
The workers' own ages reached 10.1 to 14.7 s, so the checker does not cause this miss. They were below 3 s in the next 10 s. Which processes used the CPUs was not traced.

## Attempts

For a site's return, [more connections, fewer transactions and a head start before copying](position-isolation.md#a-sites-return) did not restore P5.
There was no separate attempt for first commits or moves.

`OpenCheckpointAgeBugsTest` shows a return and first commits at the measured rate.
