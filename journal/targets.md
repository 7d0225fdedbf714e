# Targets and results

The state of the targets since `023d4171`. Bold results miss their target. A figure is one run unless several are given.
[known-issues.md](../docs/known-issues.md) lists the losses and wrong answers that remain.

## Records, access and answers

| Target | Result |
|---|---|
| The 15 reproductions for records, access, deployments and survivors | All exit with 0 at `303ff794` |
| The 60 reproductions of earlier bugs | 57 exit with 0: 54 at `303ff794`, and three at `96396e65`, after an undone change and a timeout of the runner had failed them. **Three exit with 1**, see below. |
| A copy deletes no record that its origin may hold | Holds with the Delete ACL, **except after a change of `cleanup.policy` during a cut**, for which **`verify` exits with 0**. **Not guaranteed without that ACL.** |
| A copy is no more readable than its origin | Built, with [remainders](../docs/security.md#who-can-read-a-copy). No independent test. |
| What a successor needs is stored first | **Open** for last records that are deleted before their syncs, and for a fence that never completes |
| A partly written configuration file exports nothing more | **Open**; [a fix was undone](bug-start-on-truncated-config.md) |
| `upgrade-test` from `023d4171` | P1 to P7 held at `5a692dff` (transactional) and `bf52e3b9` (compacted) |
| `chaos` with 24 worker, link and site faults, one broker per site, seed 4105 | P1 to P8 held at `bf52e3b9`. At `3c3c8b54`, **P5 was missed** with 14.6 s in a cut path, which `db834e63` addresses. No run had broker faults, except those of `ChaosIT`. |

Two of the three compare the number in a copy's `retention.ms` with its origin's, which copies no longer take over; neither lost a record. In the third, kafka-python 2.0.2 receives markers, as at `023d4171`.

## Survivors

| Target | Result |
|---|---|
| The fill starts within 10 s | 4.9 s at 40 Mbit/s with 60 partitions; 6.4 s with a killed worker at each survivor |
| It uses 85% of the budget | 96% and 89% in those runs. **Not measured at 400 Mbit/s.** |
| 100,000 seeds without a violation | **43 fail: three skip a record, one repeats one, and 39 miss P8.** Of 3,000 seeds, **331 more miss P8** after a listed trigger. |
| An independent test finds no gap | **It found one**, which `ac163ec0` fixes. Its shortest case then had no gap; the others did not run again. |
| P5 with one path cut | 9.1 s for advances; **a start, move or rewind waits for the path** |
| A client that keeps its first leader epoch is translated exactly | With several replicas; **not with one** |
| A site under a new name gets a removed origin's records; one crossing of a link | **Not built** |

## The new position core

It runs only in tests. [position-core.md](position-core.md) and [position-shard.md](position-shard.md) have the steps to the switch.

| Target | Result |
|---|---|
| The retained scenario tests pass | **784 of 823**; 25 are skipped as deleted rules, and **14 fail** |
| The simulation is no worse than with the old core | **13 against 5** of 3,000 seeds at one commit, and **7 against 4** of 2,000 at another. None skips a record; **one loses a rewind**. |
| About 3,000 lines in the core, and eight timers | **5,950** lines, and eight timers |
| 5 µs and 200 bytes per position | The core alone: 0.1 µs per advance, and 127 to **335** bytes. A whole shard was not measured. |
| A dry run over 200,000 groups in 30 s | **63.5 s** with the old core, on shared cores |
| Episodes with recreation, lost tails, restores and deletions in the composed simulation | **Not built** |

## Recovery

[performance.md](../docs/performance.md) has the method.

| Target | Result |
|---|---|
| Recovery from 180 s in 40 s | **51.0, 40.7** and 39.4 s; `023d4171` took 138.6 s |
| Maximum checkpoint age of 8 s in those runs | **9.8, 9.8 and 9.5 s**; `023d4171` had 7.4 s. P5 held. |
| 10 s with all defaults | 8.2 s |
| Recovery from a 5 s cut in 6 s | 3.0 s |
| 10 s after a site's return | 9.8 s with 2,000 groups; **53 s** on saturated cores. Traced, not fixed. |

## Gateway

It runs only from its tests and its main class. [gateway.md](gateway.md) lists its skips and the remaining steps.

| Target | Result |
|---|---|
| No skip for Java and librdkafka through a kill, a backlog, a lost tail and a recreation | None in one run each. **Four other histories can skip.** |
| A pause of at most 8 s after `switch` | Up to 5.8 s; 6.6 s for 200 groups |
| 30,000 small fetches per CPU second | **22,500** to 30,400 |
| 800 MB per CPU second | 1,010 to 1,940 |
| The handover, the automatic switch, 1,000 members, added latency | **Not built, or not measured** |
