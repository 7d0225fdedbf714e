# Independent check of positions, survivors and the gateway

## Problem

The decision core of positions was replaced, survivors began to fill each other in, and the gateway became usable. A model that wrote none of
that code recorded what stock clients sent and received on real brokers and workers, and compared the record with each promise. It changed no product code.

## Promises

P1 to P9 are those of [docs/guarantees.md](../docs/guarantees.md). The manual adds the others.

| | Promise | Oracle |
|---|---|---|
| P1 | No link or worker failure blocks a local write, and a saved write stays | Each acknowledged send is at its offset, within 10 s |
| P2, P7 | Each saved record is in each copy once and in order, at both isolation levels | Every log is read at the end; values are unique |
| P3 | No record returns to its origin, and no copy is copied | Topic names and origin headers |
| P4 | A translated position passes no unprocessed record | Each record before a start position or a sampled offset has been delivered to the group, since its last rewind |
| P5 | A checkpoint is at most 10 s old | Offsets are sampled every 0.5 s at all sites |
| P6 | No second exceeds the budget | The shaper's bytes, in sliding windows |
| P8 | A record that one reachable site holds reaches the others | Both copies end equal, and contain the origin's log |
| P9 | A success has evidence | After exit code 0 of `failover`, or a plain `ready`, a real consumer starts, and skips and repeats nothing. `verify` and `check` are compared with the logs. |
| R1 | A copy deletes no record that its origin retains | The origin's log is a subset of the copy |
| R2 | A copy is no more readable than its origin | A principal that the origin refuses reads the copy |
| R3 | An ambiguous adoption waits | The copy has every retained record, or `adoption_ambiguous` names it |
| R4 | Renewed credentials need no restart; a wrong protocol and a differing file are named | Records and positions keep arriving |
| R5 | `convert-mm2` changes nothing silently, and `check` accepts its result | Its output and notes, against MirrorMaker 2's settings |
| C | `delete-group`, `reset-offsets`, `rehearse`, `groups.owners`, `--topics` and `--consistent` do what [docs/failover.md](../docs/failover.md) says | A consumer's first record at each site; every input of a job has an output |
| G | Through a gateway, no record is skipped, no acknowledged write is lost, and no ACL is passed | A drained group has received all records of the active site; direct access is the control |

## Method

The testbed had the `small` profile, Kafka 4.4.0, and one broker and one or two workers per site; the recorded load had three brokers. The clients were Kafka's Java
clients (classic, cooperative, KIP-848, `assign()`, transactional) and kcat. Each run was made once.

**The machine was saturated for most of the time.** The runs had 7 shared vCPUs of 32, and its load average was 20 to 220. They are evidence on safety, and none on time bounds.

| Workload | Content |
|---|---|
| Random groups | 18 groups, each with its own topic, take random steps: a move after `failover` or the start gate, an unplanned move, a crash, a rewind, a deletion, a new partition or origin, a recreated topic, a deleted copy, `DeleteRecords`. Half of the approved subscribers use `latest`. |
| Recorded load | Six topics per site and 12 moving groups under random worker, broker and link faults |
| Fills | 36 to 41 plain, transactional and compacted partitions. North writes while one target is cut off, fails, and returns intact, with a lost tail, empty, recreated or restored. |
| Gateway load | 16 running groups and two producers, through switches and faults |
| Directed cases | One history each, most with a control |

A lost tail is a truncation of a stopped broker's log files, and a restore replaces its whole data directory with an offline copy. For adoptions, a script wrote MirrorMaker 2's records and progress.

**The checkers can fail.** The random groups' checker reported one delivery that was removed from its record. The gateway's reported a removed delivery and an invented acknowledgement. That of the recorded load reported 14 of 14 corruptions.
The fills' checker reported the real gaps of finding 12.

## Runs

### Random groups

No copy had a duplicate.

| Commit | Faults; steps besides moves | Starts | After exit code 0 / `ready` | Deliveries | Rewinds and deletions | Recreations | Violations of P4 or P9 |
|---|---|---|---|---|---|---|---|
| 1088fcfc, former core | Links, workers, a dark site; rewinds | 337 | 33 / 34 | 3,842 | 73 | 0 | Only the seeded one |
| 1929acbc | The same | 415 | 25 / 37 | 4,916 | 110 | 0 | 0 |
| 1929acbc | Lost tails, a dark site; topic changes | 308 | 16 / 25 | 3,347 | 0 | 33 | Finding 11 |
| 6f4d81c9 | Lost tails, a cut, a dark site; rewinds | 334 | 18 / 32 | 3,846 | 96 | 0 | 0 |
| a173ae08 | A restore, cuts, killed workers | 444 | 72 / 100 | 4,449 | 0 | 0 | 0 |
| 0888f38f | Lost tails; topic changes | 192 | 14 / 22 | 1,755 | 0 | 37 | 0 |
| d662a27a | A restore, a killed and a paused worker; all steps | 247 | 19 / 30 | 2,695 | 48 | 19 | 4 reports of one kind, below |

In all four reports of the last run, a deleted group started again at its topic's origin, after that origin had deleted records or recreated the topic. A copy still held the older records, and the position
there passed them. That breaks the wording of P4. It is not counted as a finding, because the new group is younger than their deletion, and would not receive them on a single cluster either.

### Recorded load

One run of cf9e1b4e had 7 faults and 70 moves in 150 s. Its cores were 100% busy at the median.

| Promise | Checked | Result |
|---|---|---|
| P1 | 34,827 saved records | Held; the slowest write took 6.5 s |
| P2, P7 | 68,424 copied records | Held. The origin had compacted 1,230 more before they were copied. |
| P3 | 260,389 reads | Held |
| P4 | 213,717 sampled positions, 1,291 start positions, 139,582 deliveries | Held. 10,040 positions after an ambiguous rewind were checked only against all commits. |
| P5 | 156,226 positions | **Missed** in 23 combinations of group, site and minute; 19.8 s at most, for first commits before any fault. Not repeated on idle cores. |
| P6 | 96,865 windows | Held; 81% at most |
| P9 | 195 start positions after `ready`; 1,192 answers of `/ready` and `/status` | One `/status` reported a checkpoint age of 5.2 s where it was 6.7 s |

### Fills

| Commit | Faults | Records | Duplicates, gaps and loops |
|---|---|---|---|
| 6f4d81c9 | Four kills and pauses of both survivors' workers during the fill | 19,050 per copy | 0 |
| 6f4d81c9 | The path between the survivors is cut while the origin returns | 19,050 per copy | Finding 12 |
| 43e30e05 | Three rounds of lost tails, emptied partitions, recreations and `DeleteRecords`; killed workers | 18,138 in both | 0 |
| 0888f38f | The same, with two restores | 18,693 in both | 0 |
| cf9e1b4e | The origin returns during a cut; it then fails, and is declared lost | 12,682 in both | 0 |
| 5c996f6b | Three rounds, two with a restore, in which the origin returns during the cut | 17,508 in both | 0 |
| d662a27a | The history of finding 12 | 19,050 per copy | 0 |

### Gateway

| Commit | Faults | Switches | Deliveries | Acknowledged writes | Result |
|---|---|---|---|---|---|
| a173ae08 | A cut, a backlog, a dark site, a killed gateway and worker | 6 | 10,205 | 51,061 | Only the seeded violations. Four groups used a broker-side pattern, which is refused. |
| a173ae08 | Two dark sites, two lost tails, a backlog | 4 | 18,913 | 74,500 | No skip or lost write |
| dfe5671d | A restore, cuts, a killed gateway | 6 | 16,538 | 54,920 | Findings 16 and 17. Writes that the restore destroyed were exempt. |

### Directed cases without a finding

| Promise | Commit | Cases |
|---|---|---|
| R1 | 1088fcfc | Seven changes of retention or compaction during a cut, and four unusual topic configs, at both targets |
| R3 | 1088fcfc | 11 states of an adoption |
| R4 | 1929acbc | A SCRAM password in a `${file:PATH}`, a login file and the JVM's JAAS file, replaced by swapping a symbolic link, before and after the broker's; four wrong protocols; a missing plug-in |
| R5 | 1088fcfc | 19 of 24 layouts |
| C | dfe5671d | 16 histories of deletions, resets, rehearsals, declared topics, an owner and a conflict, across a cut and a restart of all workers |
| C | dfe5671d, 43e30e05 | 14 transactional jobs whose site failed during a backlog, six of them after takeovers. `--consistent` rewound each to its first input, so all output that the target held was repeated. |
| G | dfe5671d | Eight combinations of topic ACLs at two sites, 28 writes and three commits; a revocation and a switch under running clients; a missing or wrong login |
| G | 0888f38f, cf9e1b4e | Adopting, leaving in a backlog, rewinds and seeks around a switch, new partitions and groups during a cut, a deleted copy, kcat with aborted transactions |

## Findings

| | Class | Trigger | Result | Seen on | State |
|---|---|---|---|---|---|
| 1 | Skip | `convert-mm2` with two checkpoint connectors for one flow | Their filters were merged into one that selects no group | 1088fcfc | Refused on 5c996f6b |
| 2 | Loss | The same with `latest` for a cluster and `earliest` for its flow | `start: latest`, without a note | 1088fcfc | Correct on 5c996f6b |
| 3 | Loss | The same with a connector of another class | Dropped without a note | 1088fcfc | Noted on 5c996f6b |
| 4 | Leak | An origin restricts a mirrored topic, and writes right afterwards | The principal reads 100 of 100 records at the copy; for good if an Allow was removed | 1088fcfc | **Open** on 5c996f6b; a known issue since 470f5453 |
| 5 | Leak | The same during a cut | The whole backlog is copied before the ACLs apply | 1088fcfc | 0 of 100 on 5c996f6b |
| 6 | Leak | The same, and the target then copies from a peer | The ACLs never apply | 1088fcfc | 0 of 100 on 5c996f6b |
| 7 | False success | A copy with the override `retention.ms: -1` lacks 59 of 100 records | `verify` exits with 0 | 1088fcfc | Changed in 05f996f5; its author ran the script, this check did not |
| 8 | Loss, false success | An adopted topic lacks records that its origin retains, and either has deleted its first records | The adoption does not wait, and `verify` exits with 0 | 1088fcfc | On d662a27a, `verify` names all seven such copies, and four wait. Three **still resume**: a lost tail at the origin, a shorter retention, a hole. dce53d07 came later, and was not run. |
| 9 | False success | Two registries give one ID to two schemas, and their topic is not named `_schemas` | `check` exits with 0 | 1088fcfc | Changed in 73244108; as for finding 7 |
| 10 | False success | One of a site's workers reloads a file with another `groups.include` | 5 of 12 groups get no position, and `/ready` is 200 | 1929acbc | Changed in 73244108; not run again |
| 11 | Skip, false success | A group has only a seed in a partition with records; the topic is recreated, and the group commits in the new one | The copies' positions pass the former records, as `ready` | 6f4d81c9 | `diverged`, and no skip, on 5c996f6b |
| 12 | Loss | The path between the survivors is cut while the origin returns without its tail. It was a known issue. | 13 of 41 partitions never get the peer's records | 6f4d81c9 | Equal copies on d662a27a |
| 13 | False success | `failover --topics` names a mirrored topic and an excluded one with records | Exit code 0 | dfe5671d | `partly mirrored` on d662a27a |
| 14 | Refusal | Through a gateway with ACLs: KIP-848 without a grant on an absent origin; `listTopics` with a partly visible topic; SaslHandshake version 0 | An authorized client gets no record | dfe5671d | Changed in 6ef3e3a9 and 13d18ec5; not run again |
| 15 | False success | Groups are `output stranded` | `/ready` of the site answers `ready` | dfe5671d | Not run again |
| 16 | Skip | A gateway's consumer runs through a restore whose backup has its partition empty, or lacks it | It stalls at a copy, and skips 20 records at the origin | 43e30e05 | No skip on 5c996f6b |
| 17 | Skip | After a restore, the origin writes 16 records and recreates the topic while the active site is cut off. The route moves to the origin, and back once that site has those records. | They are never delivered. Seen once; without the restore they are. | dfe5671d | Attributed to the cause of finding 11, which is unconfirmed. `GatewayFaultsIT` has the history, and no client skips. |
| 18 | Skip, false success | The restore of finding 16, with direct consumers | 17 of 48 histories skip 10 to 20 records, most as `ready` | 43e30e05 | 0 of 48 on cf9e1b4e |
| 19 | Delay | A group first starts through a gateway during a cut, and the route moves to the site that is cut off | A lasting conflict, for which a planned `switch` waits | 0888f38f | Such a group is [seeded](gateway-ambiguous-histories.md) since 19147abf, and `GatewayFaultsIT` fails back. |
| 20 | Skip, false success | The origin deletes a stopped group's next records, the group runs there again, and moves to a copy that holds them | 17 of 24 histories skip them, as `ready` | cf9e1b4e | On c2715642, no classic group skips. **Open** for 6 of 12 `assign()` histories, which restart within about 11 s of their last commit; a known issue. |

Random runs found 11, 16 and 17, and directed cases the others. Findings 11, 16 and 18 share a cause: a partition in which a group, or a backup, has *nothing* yet.
Findings 4 to 6 share another: records and ACLs travel separately.

## Wrong guesses of the checker

| Report | Cause |
|---|---|
| An offset at a returned origin passes new records | It was the group's own commit in the lost tail, which a Java consumer corrects by its leader epoch. Own commits are now left out of the samples. |
| A gateway's consumer receives nothing after its copy was deleted | The script did not commit while it waited, so the documented hold on the new copy applied. The KIP-848 case was not run again. |
| A gateway's group misses records after a restart | The script stopped polling after 20 records, which were repeats |

Four random groups ended early on errors of the script: an automatically created topic, an `assign()` of a deleted copy, and a send that timed out after a recreation.

## Not tested

- Time bounds on idle cores: P5, recovery time, and the gateway's pause.
- Real unclean elections, power loss, and restores of replicated brokers. Broker faults occurred only in the recorded load.
- Trimming of copies, which runs every 5 minutes; tiered storage; workers without the Delete ACL.
- OAuth, a real plug-in, renewed key stores, and `sync-acls`. A real MirrorMaker 2, and its rollback.
- Fills with a failed broker at the peer, through `links.*.relay`, to a new site, or with four sites. One cut path was tested only with the random groups.
- Mixed versions, Kafka 3.9, Kafka Streams, the interceptor, and `audit`.
- The gateway with TLS, two gateways, automatic switches, KafkaJS or Go clients. For an ACL that names a host, only its refusal of the site was seen in its log.
  The ACL cases of Java's `assign()` proved nothing, because of finding 14.
