# Fault tests on real processes

## Problem

Each simulation models one component and its own idea of a broker. `chaos` runs them together against nine real brokers.

## Failures in the product

| Failure | Cause | Fix |
|---|---|---|
| Checkpoint age of 16.5 s after Harbor's workers restarted, at 4 Mbit/s | Without a lease, up to four attempts per connection shared the reserve, and the directory that leases need waited among them | Attempts wait for a pending handshake, and control connections go first. `HandshakePacingTest` fell from 16.6 s to 7.0 s; the two changes were not measured separately. |
| 114% of a 4 Mbit/s budget in the second after a heal | Not isolated here | The pacer was reworked separately. The 396 faults below had no overrun. |
| No inbound lease for 7 s | The leader missed one generation and began a new term while a peer site restarted | Changed with the lease protocol; not measured again by itself |
| A third site's position was 27 s old while the source was dark | Probably a moved group's commit that equalled the translation, and so was not exported | Such a commit is exported once its source is dark |
| Records skipped after two unclean elections at an origin | The origin's common epoch ended later than in the copied history | `DivergenceSearch` reads the copy. The cursor's own epoch history was removed, because a resubscription lost it. |
| An origin restored from a snapshot stayed unreadable, and would skip records once its epochs caught up | Leader epochs are reused | All brokers confirm the lower epoch; the search then compares records. Without the search, 9 of 12 cases of `DivergenceSearchTest` fail. |
| One duplicate after two unclean elections at a target | `MapRecovery` trusted a stored map up to the end of an earlier epoch | It checks the last range against the log's headers (`LostTailIT`) |
| Requests to a frozen broker waited 10 s, also after its replacement | Only fetches watched the metadata | `StallMonitor`. Its gain was not measured. |

After a clean leader change, the sink sometimes logs that a copy "no longer has the acknowledged record" and takes a new epoch.
The probable cause is the new leader's lower high watermark. No record was affected.

## Failures in the test

| Failure | Cause | Change |
|---|---|---|
| P5 failed in 8 of 9 rounds, at load averages of 52 to 238 on 32 cores | Takeovers at two sites followed each other without a pause, and a storm could kill the only started worker | Worker faults start together, 3 to 5 s after the last ones, and a storm spares one worker. This schedule is milder; `--back-to-back` keeps the first. |
| "Acknowledged offset 532 twice", although readers saw every record | Probably a retried batch that was acknowledged after its successor | Offsets are compared in the order of sequences |
| 53 positions past the end | A resumed, deposed broker whose log ended at 255 answered `ListOffsets`. Only the first report was traced. | A majority of brokers must confirm the answer's leader epoch |
| The load's producer failed with `InvalidPidMappingException` | A coordinator's disk filled while it loaded its transactions | The disk fills 3 to 5 s after the election |
| Workers could not bind their ports again | The host's ephemeral range began at 16384 | The testbed reads that range |

Wrong guess: that `nice` would protect a run on a busy machine. With scheduler autogroups enabled it had no visible effect.

## First runs

`chaos --faults 104 --keep-going`, each on an 8-core virtual machine, before the `MapRecovery` fix and the `ListOffsets` change.
Four machines were starved, and their runs were stopped before the final check. No run reported a lost, duplicated,
reordered or looped record, a skip, or a budget overrun.

| Seed | Load | Faults | Load average | Oldest checkpoint | Other reports |
|---|---|---|---|---|---|
| 1 | transactional | 104 | 7-14 | 13.8 s; above 10 s in 3 of 10 rounds | The 53 positions above; 22 writes of up to 10.2 s |
| 2 | compacted | 46 | 67-86 | 92 s | Slow writes; repeats beyond the checkpoint bound |
| 3 | backfill | 94 | 40-54 | 26 s or more | |
| 4 | plain | 74 | 52-65 | 35 s | |
| 5 | transactional | 78 | 50-70 | 75 s | Slow writes |

The violations of P5 and of the write latency in these runs were not traced.

`ChaosIT` was opt-in then. Its one complete run took 548 s on two cores that other work saturated, and violated
P4 with 118 missing positions and 804 skipped records. In the reported examples, North went dark before its groups' first
positions had been translated, so the moved consumers reset to `latest`. P2 and P3 held.

The milder default schedule and the filter for deposed brokers were later undone; see test-changes.md.

## Why eight cores were too few

Without any fault, the default load kept 8 vCPUs busy: 5.2 cores for the brokers, mostly for fetches, and 2.5 for the workers.
A worker's start took about 7 s of CPU. Single samples on one machine:

| Variant | Brokers' cores | Idle |
|---|---|---|
| Default | 5.2 | 1% |
| Huge pages, no bytecode verification (as in all rows below) | 5.3 | 1% |
| Followers wait 15 ms per fetch | 4.9 | 1% |
| A fifth of the records, each five times as large | 5.0 | 1-5% |
| 15 records/s, 6 partitions, 45 groups, 4 position shards | 3.8 | about 20% |

The runs below use 6 records/s of 25 KB, which keeps the link's byte rate, with 6 partitions and 30 groups. That is a much lighter
load, and restarts still saturated the cores. The default is unchanged. Wrong guess: that the record rate was the cost. Batches
shrink until they fill whatever CPU there is.

## Second set of failures in the product

They were traced with temporary log lines for each shard load, checkpoint connection and received assignment. No gain was measured by itself.

| Failure | Cause | Fix |
|---|---|---|
| After Harbor's workers restarted during a broker pause, partitions of another broker, also the application's, stayed unavailable until the run was stopped 3 minutes later | A worker replaced its static member. Kafka 3.9.1 timed out storing that, and restored the old member ID three generations later. The pending assignment's callback then threw inside `makeLeader`, which aborted the broker's metadata update. | A worker removes its predecessor before it joins. A site's only worker then also waits for `group.initial.rebalance.delay.ms`. The failure was seen once and not reproduced. |
| A starting worker exited, four times | The main thread added a metadata listener while the event loop iterated over them | A concurrent list |
| Workers that started beside a frozen broker joined only when it resumed | Stock clients waited 10 s for it. With a request timeout of 2 s, the admin client still waited 6 s in 2 of 7 starts. `StallMonitor` took an unanswered `ApiVersions` for the request queued behind it. | The shorter timeout, `BootstrapProbe`, and a count of unsent requests |
| A site had no assignment for 7 s after a failover | Its only assigned worker was isolated, and workers without an assignment observed nobody | `MemberLookup` |
| Harbor's checkpoints stayed stale while leases were missing | By estimate, lease requests and keep-alives took 4 of the 4.8 kB/s that control traffic had at 4 Mbit/s | A minimum reserve of 128 instead of 64 kB/s, and 80% instead of 60% of it for control. It costs backlog rate below 102 Mbit/s: by calculation, 74% instead of 86% of 4 Mbit/s. |
| A broker's return cost each of its position shards two reloads | A cached coordinator, and then one that the metadata did not list yet | The cache is compared with the metadata, and a lookup's address is used at once |
| Each shard reload needed a new TLS handshake | Its connection was closed while no shard used it | It stays open |

A mistake: the first version of the last fix did not unsubscribe on the retained connection, so a reloaded shard got no snapshot, and
positions reached 25 s. Only `chaos` was run on that version.

## Later runs

Oldest checkpoint in seconds, for 104 faults with the light load, one 8-vCPU machine per run. Parentheses give the fault count of a run that
ended before its final check. No run reported a lost, duplicated, reordered or looped record, a skip, or a position past the end.

| Code | Seed 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Before the fixes (15 records/s) | | | | 20.7 (64) | |
| Reserves, short timeouts, the mistake | 17.2 (63) | | | 25.0 (54) | |
| Without the mistake; `StallMonitor`, coordinator cache | 9.9, passed | | | 19.0 | |
| `MemberLookup`, ordered handshakes | | 12.6 | 13.5 (94) | | 10.9 |
| `BootstrapProbe`; brokers at nice 12 | 25.0 (63) | 16.9 (87) | worker exit (10) | 14.8 (74) | 24.3 (78) |
| Equal priorities, listener race fixed | 11.9 | 9.0, passed | 13.7 | 9.9, passed | broker stuck (first round) |
| Predecessor removed (`a170eb8`, before its last rebase) | 10.9 | 13.2 | 16.0 | 11.9 | 12.2; slow write |
| The same with `--recovery-intervals` | 10.9; 104.1% of the budget | 8.9, passed | 12.0 | 9.1, passed | 16.4 |

Two runs of seed 1 with the default load and `--recovery-intervals` ended after 24 faults: one by a worker exit, at 33 s, and one was stopped
at a load average of 137, at 68 s and with a write of 21.5 s.

Wrong guess: that a lower priority for brokers would help restarting workers. Privileged workers reset their own nice value, and shard
loads then took up to 2.4 s. The machines differ by up to a factor of two, so this comparison is weak, as is any between two rows.

`ChaosIT` passed in 123 s on 32 shared cores, 185 s on 8 and 200 s on 2. With nine brokers on 2 cores, the start alone took 57 to 86 s,
and checkpoints were 20 s old without a fault; both such runs were stopped.

## Third set of failures in the product

These runs had 12 vCPUs of a busy 32-vCPU machine, whose speed varied between runs. Temporary log lines showed each shard load,
transaction, connection and lease, and each second's use of the reserve by service. A cost is from one trace. Unless a row says so, its
gain was not measured by itself.

| Failure and cost | Cause | Fix |
|---|---|---|
| Shards reloaded in a loop; ages of 27 s | A transaction's two appends had just been made concurrent. A broker fails the pending verification of a transactional ID when another arrives, and reports `NOT_ENOUGH_REPLICAS`. | The append is repeated with its sequence. Single-broker benchmarks had the failure too, but no simulation did. |
| Three starting workers joined only when a fenced broker resumed, 5.8 s after the failover | The admin client's `OffsetFetch`, sent only to make a new cluster create `__consumer_offsets`, kept waiting for the old coordinator | It is sent only if that topic is missing |
| A transaction that had waited for a failover lost another 1.4 s and reloaded | Its offsets went to the cached, frozen coordinator | A coordinator that has been silent for 1 s is looked up again |
| Each leader election cost a reload, and several in a row a back-off of 1.6 s | The commit thread's cached coordinator; a back-off that doubled at each failure | A lookup overlaps `AddOffsetsToTxn`; the back-off doubles at every third failure |
| Idle event loops sent lookups to a frozen broker; 2.7 s | An idle connection is the "least loaded" one | `ResponsiveBrokers` prefers a broker that answered any of the worker's loops in the last second |
| A storm moved one shard four times in 5 s, twice to a worker that had just started | Capacities applied only while some worker had completed its warm-up | They apply while any worker has a higher one |
| A stopping worker kept its shards for 1.7 s | Probably a `LeaveGroup` that a former coordinator rejected | It is repeated |
| Dials to one paused worker took up to 12 of the 18 kB/s of a reserve | Each connection sent a ClientHello of 1.4 kB every 500 ms | No second attempt while other connections show that the link is up |
| Workers that waited for their brokers spent most of their reserve on refused directory handshakes | The service started only with the membership | It accepts at once. The price: such a worker holds a remote worker's directory connection for 3 s. |
| By reading: three failures waited for the 6 s session timeout | A worker that failed again within 3 s of its return, one that only new workers observed, and a member that was in no assignment yet | `FailureDetector` and `MemberLookup` evict them |
| A pause cost 2.2–2.4 s, an isolation 2.8 s | The timeouts | [Shorter ones](membership-and-eviction.md#shorter-timeouts): medians of 1.5 s and 1.9 s |

**Reserves.** The overrun of 104.1% was never reproduced, but the code allowed it. A worker that was cut off from its brokers adopted the
assignment that excluded it, so three workers each took half of the reserves, which used the whole margin. A paused worker kept the share of a smaller
group. An evicted worker now has a starting worker's reserve, and no divisor is below the site's seed count. If the seeds list all N workers, each has at most
1/N whatever it believes. The busiest second of the seven runs since then that reached their final check is in the results below.

**Start.** Without class-data sharing, the main thread used 1.25 s of CPU: TLS 0.53 s (0.11 s of it PBKDF2 for Netty's key store in
memory), picocli 0.24 s, the configuration 0.15 s. It also waited 0.21 s for Kafka's protocol classes, and C1 used 1.0 s. The libraries
now load concurrently, TLS starts beside the Kafka clients and the catalog, and the key store has one iteration. The median from the JVM's start to
the group join fell from 3.0 s to 1.7 s, in one saturated run each, of which the second also had brokers at a lower priority.

`StallMonitor`, `BootstrapProbe` and the short request timeout were not merged. The last two serve stock clients, which cannot use
the first; removing them means reading the catalog through the event loop.

### Tried without a gain

| Change | Result |
|---|---|
| C2 for the brokers, which used 7.2 of 12 vCPUs at the default load | 8.1, of which 2.4 compiled; brokers restart too often to repay that |
| Followers wait 15 ms per fetch | 6.2; still saturated |
| Brokers at nice 15 | The main thread's 1.25 s of CPU still took 2.9 s |
| An evicted worker takes no shards for 2.5 s after its return | One more rebalance per eviction, which two membership tests forbid. Dropped without a run. |
| Checkpoint connections to all owners in advance | They used a starting worker's reserve of 7.8 kB/s before its directory connections had opened |

## Two more failures in the test

| Failure | Cause | Change |
|---|---|---|
| Two positions of a stock consumer were 10.7 s old at both targets | `commitSync()` omits partitions that await validation after a leader change, and the checker counted them as committed. In a later run, 4 of 251 commits omitted partitions. | `e149496`: an interceptor reports the committed partitions |
| A write took 11.5 s after a paused controller had been fenced, while the brokers were idle (seed 7) | Probably the producer's connection attempt to the paused leader, whose accept queue was full: it refreshes its metadata only after that timeout of 8 to 12 s. The machine had counted accept queue overflows; whether workers or the load filled that queue is unknown. | `276d83e`: the clients' 3 s timeout also applies to connection attempts. This changes the load's timing after a failure. |

Another model reviewed and accepted both. Wrong guess about the first: that a checkpoint in a new leader epoch waited for the feed.

## Results

Oldest checkpoint per run, default schedule. The last five runs were chosen beforehand, and had the whole machine, two at a time except for the last.

| Seed | Code | Load | Faults | Oldest checkpoint | Busiest second | Other |
|---|---|---|---|---|---|---|
| 1 | Reserves, evictions, `ResponsiveBrokers` | Default | 36, stopped | 11.9 s | | Saturated |
| 2 | With the concurrent appends | Default | 36, stopped | 27.1 s | | Saturated |
| 1 | Most fixes | Light | 116, stopped | 9.7 s | | |
| 5 | With the start beside a frozen broker; only broker pauses and worker faults | Light | 125 | 10.7 s | 73.2% | The checker's error above |
| 4 | The same | Default | 22, stopped | 22.5 s | | Saturated; not traced |
| 6 | The same | Light | 12, stopped | 9.1 s | | |
| 7 | `0c22f82` | Light | 125 | 9.3 s | 71.6% | The write of 11.5 s |
| 11 | `276d83e` | Light | 125 | 10.6 s | 81.3% | |
| 12 | `276d83e` | Light | 125 | 8.1 s | 73.4% | Passed |
| 13 | `276d83e` | Light | 125 | 8.2 s | 72.0% | Passed |
| 14 | `276d83e` | Light | 60, aborted | 5.5 s | 76.8% | One copy stayed blocked |
| 15 | `7a302cb` | Default | 110 | 11.5 s | 73.1% | Its fault count was set by the remaining time |

`bench takeover` at `7a302cb` and scale 0.25, once, on the whole machine: stalls of 0.7 s (SIGKILL), 2.0 s (SIGSTOP) and 0.4 s (rolling restart).
At scale 0.1 on the 12 vCPUs of the busy machine, at a load average above 150, they were 4.0, 7.1 and 4.5 s, and P5 failed.

## What those runs left open

- **A dropped marker (seed 14).** A Kafka 3.9.1 broker with a full tmpfs threw `InternalError` for a faulted memory mapping while it wrote a fence's
  marker, and answered `UNKNOWN_SERVER_ERROR`. The coordinator's completion handler throws on that code, also in 4.4, and never retries. `InitProducerId` then
  returned `CONCURRENT_TRANSACTIONS` until the run ended. A coordinator that loads a prepared transaction sends its markers again, so a restart should end it; that was not
  run. Another transactional ID would get another producer ID, whose markers do not fence the old one, so that fallback needs a new argument for P2.
- **A marker in flight to a frozen broker (seed 5).** The coordinator sent it again only when the broker resumed, 6.6 s after the failover. By its source it waits for the
  brokers' `request.timeout.ms`. This was traced once in about 30 broker pauses. It may also explain the earlier transaction of 12.1 s. The testbed keeps Kafka's default.
- **P5 (seeds 11 and 15).** In the second, failovers at both sites preceded a kill, an isolation and the loss of Harbor's workers. In the first, after Harbor's controller failover, its budget leader was paused twice in 9 s, during a backlog and a storm at East. Neither run had a trace. In
  others, checkpoint connections took up to 2.3 s after a loss of leases, because every worker's handshakes share reserves of 21 to 42 kB/s. Candidates: TLS
  session resumption, keeping a connection that already reaches a restarted worker, and keeping received checkpoints across a reload.

## Fourth set of changes

[Claims](incomplete-transactions.md) and an [alternate transactional ID](position-transactional-ids.md) answer the first two points. For the third, traces showed that
a high age is always a chain: each fault arrives just before the last takeover has committed its first translations. Besides the detection of the failure, a takeover spent its time as follows.

| Cost | Cause | Change |
|---|---|---|
| 1 to 2 s without a lease | Post-quantum key shares in every handshake | [X25519 for the control lane](tls-provider.md#key-exchange-of-control-connections) |
| 0.6 s, once or twice | The first transaction after a load held only a few positions. The snapshot, and then the positions with slower lookups, each waited for the transaction interval. | No interval for 2 s after a subscription |
| 0.15 to 0.2 s, by calculation | The new assignment, the end of the load and the subscription each waited for a tick | They request one |

Not built: subscribing while the shard loads (about 0.3 s, but the load decides whether the site needs its own checkpoints back), and keeping received checkpoints across a reload (most reloads follow a change of owner).

These runs had 18 vCPUs of a busy machine, temporary log lines and different seeds, so they show a direction and not each change's gain.

| Seed | Code | Load | Faults | Oldest checkpoint of a round: median, maximum |
|---|---|---|---|---|
| 21 | `bc58c34` | Light | 118, stopped | 4.7, 8.1 s |
| 22 | With X25519, at three or more times the load average | Light | 80, stopped | 5.1, 7.7 s |
| 23 | And without the interval | Light | 253, stopped | 4.2, 7.3 s |
| 24 | And the alternate ID; only broker pauses, full disks and worker faults | Light | 200, passed | 4.6, 9.9 s |
| 25 | The same | Default, saturated | 45 and part of a round, stopped | 7.3, **10.7 s** |
| 26 | And the requested ticks | Light | 60, passed | 5.0, 5.8 s |
| 27 | The same; a quarter of the faults kill all workers | Default; another testbed used the same cores from the second of four rounds on | 48 | 26, **41 s**; writes of 13.7 s |

The 9.9 s of seed 24 were four faults of one shard's owners within 7.5 s: all workers of the source, all of the target, an isolation and a pause. No takeover is fast enough for every such chain.

The next runs repeated seeds 11 to 15 and added 16. Seeds 17 and 18 were dropped for lack of time before any result was known. Their testbed also has
[larger heaps and shared archives](build-time.md), which shorten restarts. Workers logged 62 swaps of a position shard's transactional ID, 14 reloads for an unexpected offset of the state topic, and 7 incomplete
transactions of a sink, and no incident.

Seed 11 ended when North's stock producer got `InvalidTxnStateException`, 2.5 s after a paused Kafka 4.4.0 broker had resumed. No broker logged the error, and no worker uses that transactional ID. A request that
the resumed broker handled late is a guess. The run was not repeated, and it ended in the round that had exceeded P5 before.

## Runs of a305af5

These had 100 faults each, on saturated machines. P2, P3, P4, P6 and P7 held. The guarantees now list later, shorter runs, which do not show that P1's misses are gone.

| Seed | Load | P1: slowest write, not counting a failover | P5: oldest checkpoint | P6: busiest second of 4 Mbit/s |
|---|---|---|---|---|
| 23 | Default, plain | **17.5 s** | **10.9 s** | 75.8% |
| 31 | Light, plain | **10.4 s** | **22.2 s** | 68.6% |
| 32 | Light, transactional | 6.6 s | **15.1 s** | 70.5% |
| 33 | Light, compacted | 3.9 s | **14.5 s** | 72.2% |
| 34 | Light, plain | 5.1 s | **14.3 s** | 72.6% |
| 35 | Light, transactional | 5.1 s | **25.7 s** | 70.6% |

## Runs with 20 faults

P1 to P4, P6 and P7 held in three runs of the [light load](../testbed/README.md#fault-tests), each with 20 faults, one of every kind, and ten [consumer moves](../testbed/README.md#fault-tests).
**Two runs violated P5's bound on age.** Every position arrived, and no consumer repeated more than its due checkpoint allows.
Each run had 8 of 32 AMD EPYC vCPUs, fewer than the load needs at its peaks.
The build was an early version of [the origin's confirmation of copy ends](bugs/position-waits-below-copy-end.md), with trace logging.

    bin/sitemirror chaos --seed N --keep-going \
      --rate 6 --record-size 25000 --partitions 6 --groups 30 --broker-property offsets.topic.num.partitions=4

| Seed | P1: slowest write | P5: oldest checkpoint | Faults at that time | P6: busiest second of 4 Mbit/s |
|---|---|---|---|---|
| 31 | 3.2 s | 9.9 s | | 71.8% |
| 32 | 1.6 s | **12.9 s** | Two worker pauses, then all of the target's workers killed | 70.6% |
| 34 | 1.5 s | **12.2 s** | A frozen broker at each of two sites, one of them the controller | 72.4% |

These runs used plain records. On a saturated machine, the oldest checkpoint was **16.4 s** with transactional records (`1e7ae58`, seed 33) and **13.9 s** with compacted ones (`c47f38c`, seed 34).

With `99016d6`, seed 33 **violated P5 with 13.3 s** at the groups' first commits, before any fault and with saturated vCPUs. Seed 35 did so too, and reached **19.2 s** over the run. Their other promises held.

The [runs of `d884e9b`](earlier-measurements.md#results-under-random-faults) had 16 vCPUs each instead of 8, and mostly other kinds of records, so they do not show what the fixes gained.
The host withheld 0.6 to 2.1 of the 32 vCPUs on average. The rounds' checkpoint ages, which include failovers, reached 14.3, 16.4, 21.8, 13.9, 14.8 and 21.4 s for seeds 31 to 36.
Seed 36 had 196 `CHECKPOINT_TOO_OLD` observations. The first, at 191.9 s, was a position at North whose commit was made at 169.8 s, with an age of 10.2 s after the deductions.
`pause-controller` at North and `cut-link` at East logged steps in the 16 s before it. The logs were not kept, so the cause is unknown, and so is the size of each run's shortfall in load.

## Earlier rolling upgrades

P1 to P7 held in both of these runs, on 12 shared vCPUs of a saturated machine:

| From | To | Seed | Records | Writes | Oldest checkpoint |
|---|---|---|---|---|---|
| `a0effeb` | `6a981ee` | 4 | Plain | 145,935 | 4.4 s |
| `a6ff76c` | `62e28b2` | 5 | Transactional | 148,293 | 6.7 s |
