# Thousands of groups that change at once are imported late

Open. Found by `bench failures` and `bench recovery`: checkpoints are 13 to 24 s old after the return of a site with three brokers, and over 10 s when all groups first commit or move together.

## Cause

A `TxnOffsetCommit` names one group, so an import takes at least the number of groups divided by the rate at which the brokers answer. After a return, one cold broker answered about 120 per second.

In `bench recovery --kill-worker`, all 20,000 groups first commit within 5 s, on JVMs that are a minute old. In six runs of a6ff76c and f15fa78, 30 to 32 of 32 vCPUs were busy then.
The workers' own ages reached 10.1 to 14.7 s, so the checker does not cause this miss. They were below 3 s in the next 10 s.

## Attempts

For a site's return, [more connections, fewer transactions and a head start before copying](../position-isolation.md#a-sites-return) did not restore P5.
Moves were not measured again.

For first commits, sampled positions were traced from the commit to the marker. The brokers' rate was the wrong guess there: for 8 s, few positions were ready to be sent.

| Cause | Change | Test that failed before |
|---|---|---|
| Ticks of 0.3 to 1 s ran back to back, and a connection moves one message between two | `TickTimer` leaves a gap | `TickTimerTest` |
| Each offset lookup took three round trips on a shared connection, also every poll | The three are pipelined, and a poll confirms the topic ID only of a change | `BatchedLookupTest`; `PartitionReaderTest` covers the poll |
| Each further checkpoint restarted the topic check of a position without an offset; one missed three transactions | An advance keeps the check | `SlowImportTest` |
| A checkpoint whose lookup had ended was replaced by one whose lookup had not | The former is translated meanwhile | `SlowImportTest` |

**P5 is still violated.** These runs had the traces, `--outage 1s --warm-up 18s` and 32 vCPUs. The first two rows shared a contended host, on which three more runs timed out, so the gain is not established.

| Build | Oldest checkpoint, s | Oldest unconverted commit, s |
|---|---|---|
| Before | 24.7 | 11.3 |
| With the gap and the pipelining | 23.2, 19.7 | 9.3, 9.2 |
| The first three changes | 16.2 | 6.7 |

In the last, the median position took 10 s: about 3.5 s to its export, up to 5 s behind the shard's previous transaction, and 2.5 s in its own. All vCPUs were busy, 8.6 of them with JIT compilers.
Not tried: raising a transaction timeout without the pause for a new epoch, which took up to 2 s.

[Later changes](position-thread-saturated.md) and [parallel shards](../position-parallel-shards.md) address the position thread. `OpenCheckpointAgeBugsTest` shows a return, first commits and a mass move, all at the rate measured after a return.

Wide groups show the same with few commit requests: [a million first positions](../worker-limits.md#what-stands-in-the-way-of-wide-first-commits) at one worker made unrelated checkpoints 45 s old.
