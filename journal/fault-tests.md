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

## Open

- **P5.** A position needs both sites' shards for 1 to 2 s at once. A pause takes a shard away for 2.5 s and the loss of all workers
  for 4 to 8 s on these machines, so a few such faults in a row exceed 10 s. The checker has no exception for them, because the design has none.
- **Stale metadata of an idle event loop.** Once, coordinator lookups went to a frozen broker 5 to 7 s after its fencing, which cost 2.7 s.
  The probable cause is the metadata age of 30 s.
- **P6.** The logs of the run with 104.1% were not kept. Two repetitions reached 85.7% and 97.5%, both with a checkpoint age of 11.9 s.
  A candidate: reserves are divided by the assigned workers, so starting,
  leaving and evicted workers add to their sum. At 4 Mbit/s the reserves are now a quarter of the budget, so enlarging them may have caused this.
  The margin, 7.5 kB/s at that budget, is now at least half of the reserves, 62 kB/s. The runs were not repeated.
- **P1.** A transaction of the load completed 12.1 s after a paused controller had been fenced, and before it resumed. No worker is in that
  path; requests between brokers that wait for the frozen one are a guess. The earlier 10.2 s also had a transactional load.
