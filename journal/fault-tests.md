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
| Requests to a frozen broker waited 10 s, also after its replacement | Only fetches watched the metadata | `StallMonitor`. Its gain was not measured, and it has no test of its own. |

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

## Runs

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

The violations of P5 and of the write latency in these runs are unexplained. No run has passed 500 faults.

`ChaosIT` is opt-in and has never passed. Its one complete run took 548 s on two cores that other work saturated, and violated
P4 with 118 missing positions and 804 skipped records. In the reported examples, North went dark before its groups' first
positions had been translated, so the moved consumers reset to `latest`. P2 and P3 held.

The milder default schedule and the filter for deposed brokers were later undone; see test-changes.md.
