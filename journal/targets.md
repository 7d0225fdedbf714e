# Targets and results

The state of the targets since `023d4171`. Bold results miss their target. A figure is one run unless several are given.
[known-issues.md](../docs/known-issues.md) lists the losses and wrong answers that remain, and [the independent check](independent-check-positions-and-survivors.md) its 20 findings.

## Reproductions and fault runs, at `933f0a7b`

| Target | Result |
|---|---|
| 21 reproductions for records, access, deployments, survivors and verdicts | All exit with 0. The one for a trial start passes because `status` names the group; **it still skips** if the group restarts within `groups.max-overlap`. |
| The 60 reproductions of earlier bugs | **40 ran, and 33 exit with 0.** One exceeded the run's timeout, and six are among those below. At `53863273`, 50 of 60 exited with 0. |
| `upgrade-test` from `023d4171`, seed 6101 | P1 to P7 held. **One run before `53863273` reset a deleted group to 0**, which is not traced. |
| `chaos` with 12 faults, seed 6102 | **One run stopped in its warm-up on overloaded cores, and missed P1. The second, beside a build, missed P5 with 27 s** during a full disk and worker restarts, and had **one wrong automatic switch**. Its other promises held; P8 was not exercised. |

- Seven reproductions move a group whose subscription no broker can confirm, which `failover` and the start gate now refuse. At `53863273` they exited with 0 once they declared their topics or accepted that state.
- Two compare the number in a copy's `retention.ms` with its origin's, which [cannot be equal](copy-retention.md). Neither loses a record.
- In one, kafka-python 2.0.2 receives markers, as at `023d4171`.

No independent tester has seen the changes since `53863273`. [A review](test-change-review.md) covers their changed tests.

## Records and access

| Target | Result |
|---|---|
| A copy deletes no record that its origin may hold | Holds with the Delete ACL, **except if `cleanup.policy` changes twice and the target applies the changes late**. **Not guaranteed without that ACL.** |
| A copy is no more readable than its origin | Holds for the records that are written after a restriction. **Earlier ones stay readable without the Alter ACL.** |
| Missed tombstones are repaired | **Not with a very short `delete.retention.ms`, in a lost tail, or with two targets that lag in turn** |
| A partly written configuration file exports nothing more | Holds for every prefix of the file in effect. [Two cases](bugs/start-on-truncated-config.md) equal a complete file. |

## Survivors

| Target | Result |
|---|---|
| The fill starts within 10 s, and uses 85% of the budget | 4.0 s and 96% at 40 Mbit/s; 8.1 s and 95% at 400 Mbit/s. On 120 brokers it starts after 5 s. |
| 100,000 seeds without a violation | **22 of 28,000 fail at `31c76019`**: 15 miss P8, and none skips or repeats. 34 more miss P8 without history IDs. With repeated unclean elections, **9 of 1,500 fail, and one skips.** |
| A gap that a peer could fill is never silent | It is an incident, but **`/ready` answers 200**, and **a killed worker's delayed batch is not reported** |
| P5 with one path cut | In the simulation, also for starts, moves and rewinds |
| A client that keeps its first leader epoch is translated exactly | With several replicas; **not always with one** |

## The position core

[position-core.md](position-core.md), [position-gaps.md](position-gaps.md) and [position-verdict.md](position-verdict.md) have the details.

| Target | Result |
|---|---|
| 100,000 seeds without a skip, lost rewind or false success | **26 of 12,000 fail at `c2ff6a46`**: none skips or has a false success, and **one loses a rewind** behind a reported conflict. **20 are not traced.** |
| The same with recreations, lost tails, restores and deletions | 0 of 2,000 seeds of four episodes fail at `191fbe13` |
| About 3,000 lines in the core, and 12,000 in the package | **6,500 and 24,300** |
| 5 µs and 200 bytes per position | **17 to 30 µs** in a worker; **490 bytes** |
| A dry run over 200,000 groups in 30 s | **44 s** before `53863273`; not measured since |

## Recovery

[performance.md](../docs/performance.md) has the figures and their method, and [time-breakdown.md](time-breakdown.md) the causes.

| Target | Result |
|---|---|
| Recovery from 180 s in 40 s, and then 28 s | **71.6, 79.2 and 33.8 s**, the first two on heavily contended hosts |
| Maximum checkpoint age of 8 s, and then 5 s | **27.1, 15.6 and 10.5 s. No run held every promise.** |
| Bixby's 30 minutes on 120 brokers within 1.15 times the limit, with every promise held | **1.30 times. P5 and P1's time bound are missed, and 16 records are missing at their origin.** No group used a gateway. |
| Checkpoints 10 s after a site's return | **34 and 152 s** on 40 brokers |
| A 5 s cut in 4 s | **5.4 s**, on busy cores |
| `bench drain` at 200 MB/s per core | **47 and 58**, against 53 and 53 for `d54a2c5e`, in drains of only 2 s |
| 35 µs of worker CPU per copied record | Not measured on one machine since the 81 µs of `1cfb4c80`; **about 140 µs** with 40 brokers |
| Requests grow no faster than the work | **They still grow with workers times brokers** |
| Incompressible payloads; MirrorMaker 2 and the baseline again | Not run |

## Gateway

| Target | Result |
|---|---|
| No skip for nine clients in 20 scenarios | None at `131c0a51`; two scenarios were run again after the new fetch codec. **[Three histories](gateway-ambiguous-histories.md) can skip.** |
| Repeats within a commit interval and the checkpoint age | At most 148 per group in kills, cuts and backlogs; **up to 1,508** after a recreation, a split decision or a restore |
| A pause of at most 8 s after `switch`, and 20 s after a site dies | 7.3 s, and once 8.0 s for KafkaJS; 11.2 to 16.8 s |
| 1,000 members within 30 s | 27.1 s in `bench switch`, which **was stopped before its check**; 24 s with another driver |
| 30,000 small fetches and 800 MB per CPU second; 2 ms added | **25,200**; **661 MB** from a copy and 1,455 MB from an origin; 0.07 ms. One round. |

## Operators

| Target | Result |
|---|---|
| `audit` and each `status` view within 5 s, with 20,000 groups and 9,000 partitions | `audit` **6.2 s** at first and then 4.0 to 4.4 s; the views 1.3 to 4.2 s. Checkpoints stayed within 1.5 s. On three busy cores: **up to 26 s**. |
| A test runs each runbook's commands | `RunbookIT`; **it adds no fourth site** |
| A Helm chart, a scrape configuration and paging alerts | Rendered and checked; **never run on Kubernetes** |
| A manual of 12,000 words, and a tester's drill | **Not begun**, except for the runbooks |
