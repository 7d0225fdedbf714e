# A worker that does not keep up loses its shards

## Problem

[The CPU availability](slow-workers.md) saw one cause, needed 20 s, and left a quarter of the shards. Stopped time and missing descriptors were invisible to it.
On separate machines, a worker that ran for 30 ms of every 100 had checkpoints 47 s old before it lost any shard. [The bug](bugs/slow-worker-keeps-shards.md) has the small cases.

## The signal

| Candidate | Verdict |
|---|---|
| Checkpoint age or lag, against the peers' | Not built. A slow worker at the source raises the age of every target worker, and a slow broker that of some. It also rises too late to leave time for the move. |
| Thread CPU time over busy time | Not built: it depends on how the kernel accounts for steal time |
| **A probe.** Four times a second a task opens a socket, and passes through every thread that serves shards. | Built. It waits for no broker, link or peer. |

A probe has a *start delay*, which shows a process that does not run or has no descriptor, and a *total delay*, which adds the queues. Heartbeats carry the median of the last 12 of each.

## The rule

| Step | Condition |
|---|---|
| The weight falls to 25% | For about 4 s, the start delay is over 30 ms and three times that of the slower peer. Or, for about 10 s, the total delay is over 100 ms and three times that of the slower of two full peers. |
| The worker leaves the group | The same, with a start delay of 100 ms and a total of 400 ms, or a total of 1 s. Three samples suffice. |
| It rises to 25, 50 and 100% | The delays were below half the limits for 20 s. A relapse multiplies that by four, up to 16 minutes. A backlog at the site adds 5 minutes. |

For a minute after a worker has gained shards, 3 s of queues do not count unless its probes also start late. An evicted worker that has stalled twice within 30 s rejoins after 5 s without a stall.
A worker that is late, or hears nobody, evicts only peers that refuse connections. Outside the group it lists the members twice a second, and joins if there are none.

It leaves instead of staying without shards, because every rebalance waits for every member, and it may be the member that computes the assignment. That alternative was not built.

## Versions and wrong guesses

| Commit | Rule | Result |
|---|---|---|
| Not committed | The mean total delay; halving | Single garbage collections dominate a mean. A worker with a third of its speed shed after 14 and 20 s of a backlog. |
| `6c1ea6c9` | The median total delay, over 40 ms and three times the peers' | Starved and paused were fixed on one machine. A review found that a busy worker blamed itself for its only peer's pause, and that one heavy shard pushed two of three workers out. |
| `1a46cb1f` | One step to 25% | Halving had moved shards twice. On separate machines the worker at 30% shed after 4 s, with an age of 10.8 s instead of 47. But there were **40 changes of a weight in 17 minutes**, nearly all at undisturbed workers, and each move in the backlog cost 15 to 25 s. |
| `b32cc869` | Start delay first; queues only beside two full peers | A replay of that run leaves the slow worker, and two workers in their first import |
| `dabfbd4d` | An allowance of 3 s for a minute | The replay leaves only the slow worker. The starved reproduction rose to **11.7 s**. |
| `85b50f88` | No allowance if probes start late | The same replay |

The main wrong guess was that equal workers have similar queues. With a core each on one machine they stayed within a factor of about two. On separate machines, two saturated survivors had 197 and 11 ms.
Their median start delays were at most 12 ms, against 54 ms at the slow worker.

The replay is a script's model of the rule over the nine workers' probes. It lacks the effect of the moves on them, and the rule was chosen on that same run.

## Measurements on one machine

Seven vCPUs, single runs, maximum checkpoint age in seconds. Each of the site's three workers had one core, except in the first two rows.

| Fault | 0.3.0 | `008ca2e8` | Earlier versions | `85b50f88` |
|---|---|---|---|---|
| 120 busy loops | 43.6 | 43.3 | 5.4, 5.5, 6.0, **11.7** | 7.9 |
| 50 ms of every 1,050 | 16.8 | 45.3 | 4.7 | 2.2, beside a build |
| The origin's leader has no descriptors | | | 3.0 with `6c1ea6c9` | |
| 8 busy loops, 6,000 groups | | | 4.9 with `6c1ea6c9` | |
| A target worker at 30% from the start of a backlog | | | 9.5 with `6c1ea6c9` | |
| The origin's leader at 30% from the start of a backlog | | | **10.3** with `6c1ea6c9`, which moved shards twice | |

The figures of 0.3.0 are the reporter's, from less busy cores. Alternating runs were not made. With the final rule, the 8 busy loops would move shards later or not at all.

A rolling upgrade from 0.3.0 to `3b8b296c`, with two workers per site, held every exercised promise, and no weight changed.

## What remains

- **A move in a backlog still costs more than it may.** It took 6 to 7 s here, and 15 to 25 s on separate machines with slow brokers. The new owner claims, loads and imports only after the old one has stopped. Loading ahead of the move was not built.
- **Steal time is seen only through the queues.** A machine that lost half of its CPU had a median start delay of 2 to 4 ms. Such a worker sheds after about 10 s, and not at all beside a single full peer or in the minute after a takeover. No run has tested that.
- The position thread works in slices of 10 ms, so a probe understates how far behind it is.
- The probe's own CPU time was not measured. It is four tasks per second and thread.
