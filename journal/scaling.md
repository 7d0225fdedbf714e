# Scaling on separate machines

## Problem

On loopback a broker acknowledges in under a millisecond, has one replica and never disappears silently. Bixby has 40 brokers per
site with replication factor 3. These runs looked for what breaks there. [first-release-performance.md](first-release-performance.md#separate-machines)
has the machines and the final figures. Each configuration ran once, and several changes landed between runs, so no gain below is
isolated.

## 3 brokers per site: positions depended on commit latency

With only 600 groups, the checkpoint age reached 39 s without any fault (`54d5564`). The 2-vCPU brokers were 50-90% busy, and a
replicated write took 60-300 ms. Each group needs its own `TxnOffsetCommit`, and a broker handles one request per connection at a
time, so 16 connections per broker limited the rate. A checkpoint also needed two transactions. `5f68a87` grows the pool with
latency, up to 128 connections, and uses one transaction.

## 40 brokers per site

| Commit | Workers per site, heap | Fault | Link use in the backlog | Checkpoint age, undisturbed / in the backlog |
|---|---|---|---|---|
| `54d5564` | 3, 640 MiB | 60 s cut; a worker and a broker killed | 15-50%; recovery 130 s | 6-11 s / up to 63 s |
| `04140a1` | 3, 4 GiB | 45 s cut | 20-65% | not settled / over 37 s and rising |
| `319c980` | 6, 2 GiB | 30-minute cut | 85-92% in most 10 s intervals | 3-4 s / 4-5 s until the first kill |

- With 640 MiB and one of three workers down, a worker spent 14 of 56 s in collection pauses of up to 446 ms. The sink holds its
  80 MiB of credit as separate objects per record, and with replicated appends they live long enough to be promoted.
- Wrong guess: that these pauses explained the idle link. With 4 GiB the pauses were rare and the link was still half idle, with
  no TCP loss and no thread above 50%. Before the third run, shares began to follow reported backlogs, pauses stopped counting as
  queueing delay, backlog fetches and appends got their own connections, and the workers doubled.
- During a backlog, every clamped position was committed again in every transaction. `319c980` applies the intended rate limit.
- Twice the workers did not halve their CPU: 1.4-1.8 cores each with three, 1.0-1.5 with six. Every worker fetches from and
  produces to every broker, so the cost follows the request count, which is workers times brokers.

Not resolved in that run. From its restart of all workers on, seeds for `assign()` groups also multiplied the positions by 3.7,
which `c36993f` corrected.

| Event | Checkpoint age | Evidence |
|---|---|---|
| 20,000 groups commit for the first time (`5f68a87`) | 21 s | No warning in any log |
| All workers restart | 35 s | Records resumed after about 10 s |
| The link returns to workers that started during the outage | 20-25 s | Records resumed after about 4 s |
| A worker is killed or rejoins during the backlog | 11-22 s | Its eviction took under 1 s |
| One broker is killed, and another's machine vanishes | 76 s | Shards waited for the 30 s request timeout of the silent broker |
| North returns | 48 s | `/ready` followed 81 s after its brokers |

After a broker's failure the sink also fenced several shards again, because a new leader "no longer has the acknowledged record".
No record was lost or duplicated.

MirrorMaker 2 ran on those machines with five copying workers and one checkpoint worker per site. It sent 283 Mbit/s to Harbor
undisturbed and 383 Mbit/s in its backlog, and its largest process had 3.4 GB.

## 1 to 16 workers

Throughput doubled from one to two workers and stopped at about 150,000 records/s from four. Workers used 0.3-0.8 of their two
cores, brokers at most 4.5 of 8, and disks were 5% busy. The likely limit is the machines' tunnelled network: one TCP
connection carried 121 MB/s, and each broker also served the checker's two reads of every copy. This was not isolated.

The series was meant to drain one backlog per step. The first step's live load already equalled the plateau, so the backlog never
emptied, and the checker timed out with records outstanding. It had reported no gap, duplicate or reordering until then.

A second design made the workers the bottleneck: one vCPU each, one origin, a backlog in proportion to their number, and no reads by
the checker during the drain. Its first attempt left the replication factor at 3, and saturated 12 brokers of 2 vCPUs at 240,000
records/s. With one replica, 16 workers reached [636,000](first-release-performance.md#workers-per-site), so the plateau was not in the design.
The series ran from 16 workers down, which gave the single worker the warmest JVM. It was still the slowest per worker; the
cause was not isolated.

## 60 workers per site: handshakes collapse

Each site formed its group of 60, but with a 400 Mbit/s budget no topic crossed Harbor's link in 300 s (`6eadd11`). Workers
reported `site_unreachable` with "nothing received for 3000 ms", and `budget_lease_missing`.

A worker's reserve is 1% of the budget divided by the workers: 8 kB/s at Harbor and 4 kB/s elsewhere. All 120 remote workers dial
Harbor's three seeds. One seed had 154 connections, received 67-98 kB/s from them and sent 10-14 kB/s, so handshakes timed out and
were retried. The equal division assumes that load is spread over the workers, which is false for seeds and for the leader.

Raising the budget to 40 Gbit/s for 30 s did not get the topics across. 

The site's membership also became unstable: Harbor's leader evicted live workers that "send no heartbeats", and reached generation 174
within seven minutes. Its rebalances stopped 27 s after the budget was removed by a configuration reload. New topics then crossed the link
within 11 s, but 2-4% of the copies did not arrive in the remaining 115 s. Workers still logged
66 evictions for missing heartbeats, and a few TCP connection timeouts. Above 256 machines the test network can delay the first
packet to a peer by seconds, so it may have contributed to both failures.

### Reproduction on one machine

180 whole workers in four JVMs, with three brokers and no link delay, collapse in the same way on about 7 cores. So does
`WideStartTest`, with 12 workers per site that have the same reserves and only a transport, a membership and a budget.

| Change, each on top of the previous | `WideStartTest` | 180 whole workers |
|---|---|---|
| None | Not run | Nothing crossed the link in 100 s |
| First flights are sent a few at a time, newest first | No assignment crossed in 30 s | Nothing crossed |
| They also wait for the leases and assignments of open connections | Complete after about 30 s | Not run |
| Workers pass the first remote assignments around their ring | Complete after 11 s | Complete within 30 s |

Wrong guess: that completing handshakes would suffice. Connections then opened, but new handshakes took the rate that their first
message needed. The goal is one complete lease connection: it gives all of Harbor's workers leases, which pay for the rest. The
peers' leases follow within 7 s. A later [safety fix](budget-leases.md#leaders-without-a-coordinator) added a round trip on the
reserve, and the test now takes 20-24 s on a busy machine, including its set-up.

Rejected on paper: a larger reserve costs the same fraction of every recovery and leaves the seeds overloaded. A reserve for the
seeds needs to know them, but a seed address may be an alias. Exponential backoff would delay every return of the link.

| Cost at 180 workers | Before | After |
|---|---|---|
| Checkpoint connections of a position owner: to every owner, or only to that of the same shard | 200 | 4 |
| Link threads of all workers under load; the first figure is without a budget | 7.0 cores | 3.0 cores |
| Link thread of Harbor's leader: every lease visited per request, or per batch of 17 ms | 0.25-0.40 cores | 0.15-0.20 cores |

The pacer also read the kernel's statistics of every socket every 5 ms. Nearly idle ones are now read every 100 ms; that gain
was not measured by itself.

### False evictions

An observer counted 2.5 s of silence from the moment that a peer became its neighbor, and moved on to the next worker for each one
that it suspected. Every eviction changes the ring and so creates new neighbors. `FalseEvictionTest`, with 30 workers:

| Fault | Evictions before | When silence counts only after a first heartbeat |
|---|---|---|
| One worker is cut off from its peers | 32 | At most 6 |
| A new worker's first connections take 4 s | 5 | 0 |

A worker that is paused before anyone has heard it now costs the 6 s session timeout. Two more causes were found by reading. Ticks
were counted on the membership thread while heartbeats waited on the busy link thread, and the kernel's connect timeout arrived as
the exception of a refused connection. Not chosen: a rebalance as a probe before each eviction, because a pending rebalance blocks
the confirmations that leases need.

### The stall

The cause in that run remains unproven. Wrong guess: a lost wake-up under many rebalances. The old code with 180 workers, the budget
removed by a reload, 231 forced evictions and six pauses of 6 workers copied everything, with a longest lag of 7.4 s.

The design did have two unbounded stalls, which match that run's connection timeouts and its share of one or two workers in 60.
Both come from taking "reaches the group coordinator" for "works".

| Fault | Before | Now |
|---|---|---|
| A sink cannot reach one origin worker | Those partitions stall until the path returns | Another origin worker serves them within 10 s (`UnreachableOwnerTest`) |
| A worker cannot reach a site, or anyone | It keeps its shards, or regains them after an eviction | It gives them up after 23 s (`RemoteSiteDiscoveryTest`) |

Checkpoints and leases have only one possible server, so a broken path between exactly two workers still stalls them.

## 50 workers per site on separate machines

With two brokers per site (`989e942`), start-up, membership and the records held. P5 did not, with ages of 34 and 39 s:

- After a takeover just before the load stopped, the last commit of a few real consumers never reached another site. The same
  happened once after the backlog. The probable cause was found by reading and reproduced in `OffsetSyncScenarioTest`: a slow fence
  repeats its marker, the second marker lands after the sink's last append, and a consumer commits past it. The offset map ends
  before that offset, so the commit waited for an append that never came. The translator now reads that tail.
- From 16 s after the link's return, position transactions at North and Harbor timed out, and North's fences got
  `CONCURRENT_TRANSACTIONS` for about 10 s. The lag from East to North, which has no budget, reached 15 s at p99. Two brokers for 45
  workers were probably overloaded, but they were not profiled.

With eight brokers per site and `5bdfbf1`, [every promise held](first-release-performance.md#50-workers-per-site). Both changed, so the run does
not tell which mattered. A run with 64 workers per site failed to get its 243 machines.

## Three two-core workers

The load was `bixby` with replication factor 3, and each run had a cut, a worker kill, a broker kill and an outage of North.

| | 8 brokers of 4 vCPUs, `6ff8d8b` | 40 brokers of 3 vCPUs, `1337191` |
|---|---|---|
| Cores of the busiest worker, undisturbed | 1.1-1.2 | 1.2-1.4 |
| Outage, and recovery of the workers' copies | 90 s, 116 s | 150 s, about 45 s |
| Checkpoint age, undisturbed | 5-6 s | 2-4 s |
| After the worker kill | Over 20 s | 8.7 s |
| After the broker kill | 38 s | 13-16 s; 20 s on a saturated load machine |
| After North's return | 149 s | 16 s, then 26 s after the groups moved back |

Wrong guess: that a few larger brokers would be a cheap model of 40. They were saturated, an append took hundreds of milliseconds,
and after North's return producers waited for two minutes. That run still exposed what latency does to the workers:

| Finding | Change |
|---|---|
| The position thread used 0.2 cores, yet checkpoints were old | [Fewer sequential writes per transaction](position-round-trips.md) |
| One broker's failure caused 120 new fences: a new leader's high watermark lagged, or a stalled batch had been dropped | `c9a589c` and the commits before it |
| With one worker down, collections took 36% of the others' CPU, in a heap that stayed at 900 MB | `4f51760` lets it grow |

Not changed:

- `NetworkClient` looks at every connection for timeouts in every poll. With 2,300 connections that is 9% of a worker's CPU, and 27%
  of its commit thread. The method and its table are private, so the alternatives are reflection or several selectors per thread.
- A killed broker is replaced after 12 s with Kafka's default session timeout. Producers and position transactions both wait that long.
  A lower timeout would have shortened the fault instead of the response to it.

### The 30-minute run

[first-release-performance.md](first-release-performance.md#bixby-with-a-30-minute-outage) has the figures. Against the run of `319c980`, a site had 6 worker cores
instead of 24, recovery took 359 s instead of 418 s, and the maximum age was 21 s instead of 76 s. Open after that run:

| Observation | Evidence |
|---|---|
| P5 is missed for about 10 s after North's return | The coordinators had loaded after 2 s, but the workers used both cores. In the short run's profile, the optimizing compiler had 28% and the position thread 20%. Untried: delaying the backlog until the first import. |
| It is missed again when the groups move back, despite `d8e0d4d` | North's brokers were unevenly loaded, the busiest saturated, and a coordinator moved. The cause was not isolated. |
| Those groups repeat 15 million records | `/ready` waited for positions but not for records, so they resumed from clamped positions. [Changed since](readiness.md). |
| Positions stalled again 30 s after the killed broker's restart | Producers at East and Harbor stalled too. That broker's JVM was cold, and one at Harbor had up to 1.4 vCPUs of steal time. |
| Workers reach 2.0 GB in a long backlog | They had 1.3 GB after a 150 s outage. The [fetch responses](garbage-collection.md#40-brokers) have been bounded since. |
| Two of Harbor's three workers receive only 215-240 Mbit/s | They used 1.7 of their two cores. |
| In its last 25 s the recovery leaves up to 60% of the link idle | Not traced; the hottest partitions probably finish last. |

### A third of the load

The first attempt at the [smaller run](first-release-performance.md#a-third-of-bixby) (`12cee56`) had three brokers of 5 vCPUs at East, and restarted the killed one after 23 s,
in the backlog. That repeated the mistake of too few brokers. Local writes at East took up to 120 s, and its position shards got `CONCURRENT_TRANSACTIONS` for as long.
The load was not sustained, recovery took 138 s and the checkpoint age reached 148 s. It was still 8 to 24 s during North's outage, and the failback repeated 772,000
records. No record was lost, duplicated or skipped, and the largest worker had 1,022 MiB. The run exposed a [gap in the checker](history-checker.md#late-clamps-and-translation-errors).
The published run has six larger brokers at East and leaves the killed one down, so it does not show that such a restart is survived within P5.
Its broker kill produced late clamps of up to 2,330 records and no translation error, which supports the explanation of the 96,996.

## Ten times the load

| Dimension | 8 workers, 10 brokers, `5db74c0` | 10 workers, 20 brokers, with the changes below |
|---|---|---|
| 200,000 groups: maximum checkpoint age | 20 s, with saturated brokers and workers | 6.1 s |
| 30,000 partitions: the same while the groups first commit | 35 s, on JVMs that had just started | 5.4 s, on warm ones |

A new position needs a metadata response that confirms its topic, and each new topic requested another. With 90,000 partitions per
site, applying those responses took half of the position thread, and collecting their garbage nearly as much CPU as the whole thread.
Kafka's `Metadata` rebuilds several maps of all partitions each time. `1337191` spaces the updates by their size. `b6450e7` keeps
partitions in one array per topic and retains unchanged entries. By itself, it reduces the process's CPU time for parsing and
applying one response of 90,000 partitions from 222, 223 and 263 ms to 53, 48 and 67 ms (alternating runs on two cores).
A `Metadata` per topic was rejected on paper, because each would index all 40 brokers.

The first of these runs also showed `NOT_ENOUGH_REPLICAS` with one replica: two appends of a transaction cancelled each other's
verification. `b2fcd50` retries them.

## The test setup

- Freshly started brokers on 2 vCPUs blocked writes for over 10 s at 1,500 records/s. A short warm-up load avoids that.
- Three machines vanished during the 30-minute run: two brokers and one of six load shards. Sharding the checker saved the run.
- A machine is saturated when its kernel reports about 77% of its vCPUs as busy, because the host's work for it counts against the same limit.
- A load shard's CPU follows the number of brokers more than its share of the load. One of five shards was saturated at 40
  brokers, and reported a recovery of 77 s that the workers had finished after 45 s.
