# Independent check of P1 to P9 for release 0.3.0

A model that wrote none of the product recorded stock clients under faults, and checked the record with its own checker. The scripts are not in this repository.

## Method

One run takes 8 minutes, of which 330 s have faults. Its seed selects the faults, groups and moves. Each site has three Kafka 4.4.0 brokers and two workers of the `small` profile. There are two gateways and a budget of 4 Mbit/s.

| Subject | Contents |
|---|---|
| Load | About 50 records/s of 2 KB in total: plain, transactional with aborts, compacted, sparse, and with old timestamps. A Java and a librdkafka producer write through the gateways. |
| Direct groups | Six (seven in seed 1) of: classic, cooperative, KIP-848, `assign()`, transactional, without leader epochs, librdkafka. They move with and without `failover` or the start gate, overlap, crash, seek and are reset. |
| Gateway groups | Java classic, cooperative, KIP-848 and `assign()`, librdkafka, and a Java group that restarts |
| Faults, in three concurrent sequences | Workers: kill, stop, pause, isolation, all of a site. Brokers, links and sites: kill, pause, empty disk, all brokers, cut, one-way cut, flapping, loss, one path, a dark or paused site, a site that goes dark while a survivor lags. Gateways: kill, pause, forced and planned switch. |
| Recorded | Every write, delivery and commit; all logs as they grow, and at the end at both isolation levels; each group's offsets at each site every 0.8 s; `/ready`, `/status`, `failover`, `verify` and `switch`; the shaper's wire bytes |

After each run, 20 corruptions are seeded into its record: losses, duplicates, a loop, skips, stale positions, an overrun and false successes. The checker detected all 20 in every run.

P1 and P5 deduct 13 s after a broker's failure, and P5 restarts after an outage between two sites or while a site has no worker. The writes of gateway producers have no time bound.
After a start that races with a rewind, only P4's upper bounds are checked until the next rewind; that applied to up to 7% of a run's positions.
The load is far below the benchmark's, so these runs say nothing about P5 and P6 at the full load. `/metrics` was not checked. The lost site returns after the survivors were compared.

## Runs

| Seed | Commit | Faults | Moves | Cores | Utilization: median, seconds above 95% | Reports of the checker |
|---|---|---|---|---|---|---|
| 1 | `5029e5a0` | 33 | 81 | 5 | 91%, 163 of 415 | 5 of P1 and 4 of P4, all [caused by the clients](#errors-of-the-check) |
| 2 | `71200fb1` | 31 | 72 | 5 | 84%, 118 of 384 | 7 of P5, an error of the checker; none after its correction |
| 3 | `c3d1d6de` | 32 | 66 | 5 | 84%, 97 of 399 | 1 of P9: a restarting coordinator answered once with an offset below one that it had returned before |
| 4 | `0673fa6b` | 34 | 67 | 10 | 51%, 0 of 392 | None |
| 5 | `46fcdf73` | 34 | 71 | 10 | 75%, 7 of 429 | **1 of P1: finding 14** |
| 6 | `f130d86b` | 29 | 64 | 17 | 87%, 32 of 399 | **1 of P5 and 1 of P9: a false rewind.** 4 of P2, which are one record that the origin itself holds twice. |
| 7 | `f130d86b` | 26 | 67 | 17 | 86%, 31 of 420 | **1 of P9: a false rewind** |
| 8 and 9 | `c7a78ea5` | 51 | 140 | 17 | 78%, none | None in seed 8. **2 of P5, 3 of P8 and 1 of P9** in seed 9. |

Seeds 6 and 7 ran at the same time, beside the reproductions, so their cores were at times saturated:

| | Checked in seeds 6 and 7 | Violations | Worst value |
|---|---|---|---|
| P1 | 34,365 direct and 6,378 gateway writes | 0 | 5.2 s direct, 18.4 s through a gateway |
| P2 | 80,763 copied records | 0 | |
| P3 | 253,442 reads | 0 | |
| P4 | 130,107 sampled positions, 981 starts, 81,725 gateway deliveries | 0 | |
| P5 | 86,095 positions, 906 repeats at gateways | **1** | 13.9 s; otherwise 8.5 s |
| P6 | 358,475 windows | 0 | 75.2% of the budget |
| P7 | 68,732 expected records, of which 725 were compacted before they were copied | 0 | |
| P8 | 4,867 records of a lost site, 306 of them filled in; 128 around a cut path | 0 | A fill of 4.9 s; 33.9 s with 28 s without workers |
| P9 | 3,748 answers of workers with code 200, 1,012 of ready gateways, 208 starts after "ready", 25 runs of `verify`, 4 planned switches | **2** | |

All three violations follow `position_rewound` without a rewind. A consumer started without the gate's or `failover`'s approval, at an offset that a translation then replaced, which is a known issue.
In seed 6, an `assign()` group's offset at the site that it had left fell from 474 to 415, and `status` gave an age of 8.1 s where the commit was 32.2 s old.
In seed 7, a KIP-848 group's fell from 178 to 122, with 2.5 s for 6.4 s. Nothing was skipped. The cause is inferred from the commits and the reported problem, not traced in the workers.

Gateway consumers paused for up to 27 s when faults overlapped.

### The last check

Seeds 8 and 9 ran the code of the release. They had no loss, duplicate or skip.

| | Checked | Reports | |
|---|---|---|---|
| P1 | 30,885 direct and 5,875 gateway writes | 0 | |
| P2 | 71,789 copied records | 0 | |
| P3 | 229,367 reads | 0 | |
| P4 | 131,625 sampled positions, 1,029 starts, 74,620 gateway deliveries | 0 | |
| P5 | 91,925 positions, at most 7.0 s old; 1,008 repeats at gateways | **2** | Two groups repeated 13 s of records, against a bound of 11 s, after a gateway was frozen for 14 s. Their commits were probably blocked. |
| P6 | 337,259 windows, at most 73% of the budget | 0 | |
| P7 | 61,770 expected records | 0 | |
| P8 | 7,676 records of a lost site, 845 of them filled in | **3** | Three partitions at Harbor, whose brokers and workers had been down, were still filling when the wait of 72 s ended. `/ready` was never 200. They completed after the origin's return. |
| P9 | 4,474 answers, 256 starts after "ready", 25 runs of `verify` | **1** | `status` gave an age of 0.9 s for a position that was 3.1 s old, while a worker of its source was killed. Not traced. |

Gateway consumers paused for up to 44 s while East was dark and Harbor had no worker.

## Searches

Each had one broker per site, and random operations between outages.

| Search | Runs | Result |
|---|---|---|
| Ten topics are recreated, extended, purged and written with aborts and forwarded headers, under direct and gateway groups. Variants add restores, deleted copies, a site that is declared lost, two workers and Java clients. | Seeds 1 to 3 on `5029e5a0`, 4 to 6 on `267ba922`, 7 on `d205b70f`, 8 and 9 on `b7b1c221`, 3 again on `f130d86b` | Findings 6 to 13; no duplicate or reordering in a copy |
| Ten groups alternate between direct and gateway consumers, `reset-offsets` and `delete-group` | `5029e5a0`, `d205b70f`: 313 starts, 43 resets, 36 deletions | No skip |
| Random ACLs for 24 topics, read directly and through a gateway; once with `sync-acls` and `allow.everyone.if.no.acl.found` | `5029e5a0`, `267ba922`: 1,728 reads | No leak |
| Random retention and compaction settings for 24 topics, for 13 minutes | `5029e5a0`: 10,842 comparisons of records | No loss |
| Gateway groups with offsets above 2^30 and 2^40, and paused, excluded or truncated copies | `5029e5a0` | No skip |

Unclean elections, four sites, TLS at the gateway, KafkaJS and Go clients were not tried.

## Findings

The state is that of the reproduction on `f130d86b`.

| | Class | Finding | Seen | State |
|---|---|---|---|---|
| 1 | False success | `/ready` was 200 while a deleted copy was recreated and empty | 3 of 4 | Fixed |
| 2 | False success | `/ready` was 200 for 11 to 16 s after the only broker froze | 2 of 2 | Fixed: 2.4 s |
| 3 | False success | A gateway is ready although its active site has no worker | 4 of 4 | **Open**; `switch` now warns |
| 4 | Leak | A peer served a topic that only the origin's file withheld from the target | 1 of 1 | Fixed |
| 5 | Duplicate | A switch to the active site stored idempotent writes twice | 5 of 8 | Fixed |
| 6 | Skip | A gateway group passed a lost tail and a former topic, after a restore that undid a recreation | 3 of 3 | Fixed |
| 7 | Skip | librdkafka 2.0.2 commits past a copy's marker when it closes | 3 of 3 | **Open**: the client's bug |
| 8 | Loss | An empty copy of a lost site's recreated topic was never filled | 3 of 3 | Fixed |
| 9 | False refusal | With one site dark, an election made the other survivor refuse every group | 3 of 3 | Fixed. The script still reports one 503 of a group that needs a seed; a separate one showed that the next request gets 200. |
| 10 | Skip | Java gateway consumers were reset to the log end after a restore and a deletion | 10 of 12 | Fixed |
| 11 | Skip | A running librdkafka consumer passed a former topic's last records after a switch | 2 topics; three targeted runs failed to show it | **Open** |
| 12 | Loss, false success | A recreated topic's additional partition was not filled from the peer, and `/ready` was 200 | 3 of 3 | Fixed |
| 13 | Stall | After two recreations and a switch, `assign()` consumers and static members get no more records | 6 of 6 | **Open** |
| 14 | Blocked writes | At a switch, an idempotent Java producer's next batch overtook one in flight. The new site accepted it, and then rejected the earlier one with `OUT_OF_ORDER_SEQUENCE_NUMBER` 141 times. 116 writes of that partition were unacknowledged when the producer closed, up to 157 s later. | Once in the 48 switches of the seven runs; not in 24 more under five producers | **Open** |

## Errors of the check

- Seed 1's transactions could outlast their own timeout. They now have at most 20 records.
- librdkafka 2.0.2 loses records in its batch call `consume()` during a rebalance, as a control on a plain broker confirmed. The recorder now calls `poll()`.
- The checker granted no time for a cut path. In seed 2 the third site had no worker meanwhile, so no path was left; only that overlap now counts as an outage.
- The checker identifies records by ID, so it reports a record that a producer's retry has stored twice at the origin. In seed 6 both copies had exactly the origin's two records.
