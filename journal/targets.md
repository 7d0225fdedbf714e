# Targets and results

The state of the targets since `023d4171`. Bold results miss their target. A figure is one run unless several are given.
[known-issues.md](../docs/known-issues.md) lists the losses and wrong answers that remain, and [the independent check](independent-check-positions-and-survivors.md) its 20 findings.

## Reproductions and fault runs, at `53863273`

| Target | Result |
|---|---|
| 21 reproductions for records, access, deployments, survivors and verdicts | All exit with 0. The one for a trial start passes because `status` names the group; **it still skips**. |
| The 60 reproductions of earlier bugs | **50 exit with 0**, see below |
| `upgrade-test` from `023d4171`, with rewinds, conflicts and deletions, seed 5101 | P1 to P7 held. **The first such run, at an earlier commit, reset a deleted group to 0**, which is not traced. |
| `chaos` with 12 faults and gateway clients, three brokers per site, seed 5102 | P1 to P7 held, with checkpoints up to 4.9 s old; the load was not sustained. **Two earlier runs on saturated cores missed P5, and one P1.** |

- Seven reproductions move a group whose subscription no broker can confirm, which `failover` and the start gate now refuse. They exit with 0 once they declare their topics or accept that state.
- Two compare the number in a copy's `retention.ms` with its origin's, which [cannot be equal](copy-retention.md). Neither loses a record.
- In one, kafka-python 2.0.2 receives markers, as at `023d4171`.

## Records and access

| Target | Result |
|---|---|
| A copy deletes no record that its origin may hold | Holds with the Delete ACL, **except if a change of `cleanup.policy` takes over 27 s to arrive**; `verify` then fails. **Not guaranteed without that ACL.** |
| A copy is no more readable than its origin | **Not for the records of the cycle before the origin notices a restriction** |
| Missed tombstones are repaired | **Not in three cases**, which are reported |
| A partly written configuration file exports nothing more | Holds for every prefix of the file in effect. [Two cases](bugs/start-on-truncated-config.md) equal a complete file. |

## Survivors

| Target | Result |
|---|---|
| The fill starts within 10 s, and uses 85% of the budget | 4.9 s and 96% at 40 Mbit/s, before `1088fcfc`. **Not measured since, nor at 400 Mbit/s.** |
| 100,000 seeds without a violation | **38 of 55,000 fail at `2885029d`: three skip a record, two repeat one.** Two of the skips are fixed. |
| An independent test finds no gap | It found one with a cut peer, which is fixed. **With a peer's brokers down for 60 s, a gap remains**, and is mostly unreported. |
| P5 with one path cut | In the simulation, also for starts, moves and rewinds |
| A client that keeps its first leader epoch is translated exactly | With several replicas; **not always with one** |
| A new site gets a lost origin's records; one crossing of a link | Built: `lost-sites` and `links.*.relay` |

## The position core

The state machine is the only core. [position-core.md](position-core.md), [position-shard.md](position-shard.md) and [position-verdict.md](position-verdict.md) have the details.

| Target | Result |
|---|---|
| 100,000 seeds without a skip, lost rewind or false success | Seeds 100,000 to 107,999 at `53863273`: **27 fail, five with a false success**; none skips or loses a rewind. The old core failed 4 of 2,000. |
| The same with recreations, lost tails, restores and deletions | 500 seeds of four episodes: **three skip** |
| About 3,000 lines in the core, and 12,000 in the package | **6,400 and 23,300** |
| 5 µs and 200 bytes per position | 4.5 to 5.7 µs in the simulation, **not measured in a worker**; **490 bytes** |
| A dry run over 200,000 groups in 30 s | **44 s** on busy cores, with checkpoints 1.0 s old |

## Recovery

[performance.md](../docs/performance.md) has the method.

| Target | Result |
|---|---|
| Recovery from 180 s in 40 s | **51.1, 42.2 and 48.7 s** at `bc546368`; `023d4171` took 138.6 s |
| Maximum checkpoint age of 8 s in those runs | **9.3, 9.1 and 10.7 s. No run held every promise.** |
| No worse than the old core, `1088fcfc` | Two alternating pairs with a 10 s outage: recovery 14.5 and 11.9 s against 14.6 and 13.2 s. **Both missed P5 in both runs** (13.7 and 10.5 s against 13.7 and 10.2 s), and the old one missed P1 once, in the warm-up. |
| 10 s with all defaults; a 5 s cut in 6 s; 10 s after a site's return | 8.2 s, 3.0 s and 9.8 s (**53 s** on saturated cores), all with the old core |

## Gateway

Consumers, producers, the handover and `switch` are released. The automatic switch is built, but refused by the configuration. All times are from saturated cores.

| Target | Result |
|---|---|
| No skip for nine clients through a kill, a cut, a backlog, a failback, a lost tail and a recreation | None in one to three runs each. **Three other histories can skip**, and a fourth was seen once. |
| A pause of at most 8 s after `switch` | 5.3 s for 32 Java members; **8.1 to 10.2 s** for librdkafka, KafkaJS and Sarama |
| 1,000 members within 30 s | 14.6 s for librdkafka; **45 s** for Java |
| 30,000 small fetches and 800 MB per CPU second; 2 ms added | **15,500**; 800 MB; 0.6 ms |
