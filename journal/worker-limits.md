# A worker's heap, descriptors and positions at their limits

Every run had one broker per site, and shared three vCPUs among brokers, workers and clients. Its times therefore show only whether the system converges.
Each figure is from one run. Unless stated, Harbor was stopped, and the workers had the release's JVM options.

## What broke

| Load | Result |
|---|---|
| 5 million positions at two workers, a kill and a return | They held 2.7 million, and [reported no problem](bugs/refused-positions-are-forgotten.md). |
| 300,000 positions with all sites connected, and their move; the testbed's JVM options | [They took 1.4 to 1.8 times the estimate](bugs/growing-groups-exhaust-heap.md). |
| 10,000 simultaneous start gates | [They took 10,000 descriptors](bugs/bursts-exhaust-descriptors.md). |
| First commits of 1,000 groups of 1,000 positions within 15 s, one worker per site | Unrelated checkpoints were 45 s old. **Open**; see below. |

## What held after the fixes

| Load | Result |
|---|---|
| 6 million positions at one worker, without other sites | The excess was refused and reported. |
| 4.4 million positions at two workers, a kill and a return, without other sites | The survivor loaded 8 of 25 further shards, and then used under 0.15 cores. All shards ran after the return. |
| 2.6 million positions at two heaps of 1 GB, the same faults | The refused positions were reported before, during and after the takeover. |
| 150,000 positions gain 4,000 characters of copied metadata each, two heaps of 768 MB | 16 of 50 shards were unloaded and reported, at 436 MiB of live data. No worker exited, also in a takeover. |
| Heaps of 640 MB at 78% after a takeover at both sites, and a backlog of 1.2 GB | No exit, with 430 MiB of live data afterwards. Heaps of 320 MB also held, with a backlog of 0.8 GB. |
| Then 120,000 groups, which exceed the limit, and a restart with 1 GB | 106,000 were translated, and the start gate refused an omitted one. After the restart all were, without another commit. |
| First commits of 200,000 groups of two positions at 1,500 groups/s, their move, and a kill just after it | All were translated in both directions, with 1% more commit requests than groups. The reported age, sampled every 20 s, was at most 3.8 s. A dry run of `failover` for all took 51 s. |
| 10,000 simultaneous start gates | All were answered, with 790 further descriptors. |

## Sizes

| Subject | Live heap | Estimate |
|---|---|---|
| 2.2 million positions of wide groups, no connection | 691 MiB | 1,179 MiB |
| 1 million of them, one connection | 423 MiB | 536 MiB |
| 200,000 groups of two positions, one connection | 486 MiB | 595 MiB |
| The same after a move | 595 MiB | 633 MiB |

An empty worker has 18 MiB. A second connection adds 68 bytes per position and 136 per group, which the estimate covers before a move, and nearly after one.

**Resident memory is the heap plus about 400 MiB.** With a fully touched heap of 2 GB and a backlog of 60 MiB records it was 2,403 MiB, of which direct memory took at most 99 MiB. Heaps of 640 MB reached 1,033 MiB.
So the 2.4 GB of the benchmark's backlog are a full heap, and fit the documented 3 GB and the Helm chart's 3Gi. The systemd unit sets no memory limit.
Direct memory has no account of its own: the link's windows bound its use, and the JVM's limit is the heap size.

## Overloads that outlast their trigger

One was found: a shard that did not fit read its state again every 1.6 s. To look for more, 4,000 groups committed every 5 s with all three sites up, which kept the cores 93 to 100% busy.

| Trigger | Until all ages were below 5 s | Commit requests in the next 15 s | Aborts and claims in 12 shards |
|---|---|---|---|
| None | | 12,169 | 0 |
| 24 busy loops for 30 s | 2.5 s | 23,939; the clients caught up too | 0 |
| The target's broker frozen for 20 s | 11.5 s | 12,068 | 24 and 30 |
| The source's worker frozen for 20 s | 6.6 s | 15,574 | 0 |

A worker that is starved beside 120 busy loops once kept a transaction open for 17.4 s. It now left the group after 5 s, and the shard with the oldest checkpoints had no transaction open for over 5.5 s after its last offset.
That shard's age still reached 14 s, on two saturated cores.

## What stands in the way of wide first commits

A first position takes 25 µs on the position threads of its source and again of its target, and collection adds 7 to 10 µs. Unrelated commits are behind the new ones in the same log, export queue and plan queue.
The profile is flat: no method has over 7%, and none grows with a group's width. Reading is 16% at the source, so only a priority for known positions in all later steps could isolate them. That was not built.
A restart costs about 40 µs per position on that thread in a cold JVM, so two sites with 300,000 each were current after 26 s, and after 34 s with refused records to read again.

## Wrong guesses

- **The 450 bytes per position included the connections.** A comment said so, but they had been measured with the other sites stopped.
- **A takeover near the limit would crash the survivor.** It did not. It lost the knowledge of what had been refused.
- **A restart that took 83 s was a loop of reloads.** The logs had none; four cold JVMs shared three cores.
- **A cap on HTTP connections suffices.** It closed 8,976 of 10,000 connections whose requests came late, which `curl --retry` does not repeat.

## Not tried

40 real brokers, for which the connection counts are arithmetic; a second connected site in the runs at the heap limit; and real members with large subscriptions, which only a simulation covers.
