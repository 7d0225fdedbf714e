# Targets and results

The state of the targets for release 0.3.0. Bold results miss their target. A figure is one run unless several are given.
[known-issues.md](../docs/known-issues.md) lists the losses and wrong answers that remain.

## Checks

| Target | Result |
|---|---|
| [The independent check](final-independent-check.md) of P1 to P9 | At `c7a78ea5`: no loss, duplicate or skip; **two reports of P5, three of P8 and one of P9**. Of its 14 findings, nine are fixed, **four are open**, and one is a client's bug. |
| [A review](test-change-review.md) of the changed checks | It found a loss and a duplicate in a new fence rule, fixed in `5e1be783`. **One oracle is looser**: it permits the rewind that overrides a trial. |
| `upgrade-test` from `023d4171` | P1 to P7 held with seed 7103 at `a3435bd8`, and with 7102 at `3b362f21`. Seed 7101 was ended by a timeout of its shell. **One run before `53863273` reset a deleted group to 0**, which is not traced. |
| `demo` from a fresh clone of `a3435bd8` | P1 to P8 held |
| `chaos` with 12 faults, seed 6102, at `a3435bd8` | **P5 was missed with 21.6 s**, beside a build, while worker and broker faults overlapped at all three sites. At `933f0a7b` it had 27 s, in [consecutive takeovers](bugs/consecutive-takeovers.md). The other promises held, and P8 was not exercised. |
| 21 reproductions for records, access, deployments, survivors and verdicts | All exited with 0 at `933f0a7b`. **They were not run again.** |
| The 60 reproductions of earlier bugs | **40 ran at `933f0a7b`, and 33 exited with 0.** At `53863273`, 50 of 60 did. |

- Seven reproductions move a group whose subscription no broker can confirm, which `failover` and the start gate now refuse. They exited with 0 once they declared their topics or accepted that state.
- Two compare the number in a copy's `retention.ms` with its origin's, which [cannot be equal](copy-retention.md). Neither loses a record.
- In one, kafka-python 2.0.2 receives markers, as at `023d4171`.

## Records and access

| Target | Result |
|---|---|
| A copy deletes no record that its origin may hold | Holds with the Delete ACL. **Without it, only while the disk has over 25% free.** |
| A copy is no more readable than its origin | Holds for the records that are written after a restriction. **Earlier ones stay readable without the Alter ACL.** |
| Missed tombstones are repaired | **Not in a lost tail, or with a `delete.retention.ms` below 10 s**, for which `check` fails |
| A partly written configuration file exports nothing more | Holds for every prefix of the file in effect. [Two cases](bugs/start-on-truncated-config.md) equal a complete file. |

## Survivors

| Target | Result |
|---|---|
| The fill starts within 10 s, and uses 85% of the budget | On 120 brokers it starts after 5 s. At `933f0a7b` it used 95 to 96%. |
| 100,000 seeds without a violation | **6 of about 25,600 fail**, none with a skip or repeat; **one misses P8 silently**. 23 more miss P8 without history IDs, and report it. See [passed-gap-audit.md](passed-gap-audit.md). |
| A new site gets a lost site's topics | Holds since `42c9cb35`, in one run with four real sites |
| P5 with one path cut | In the simulation and in the independent check |
| A client that keeps its first leader epoch is translated exactly | With several replicas; **not always with one** |

## The position core

| Target | Result |
|---|---|
| 100,000 seeds without a skip, lost rewind or false success, and each other failure traced | **Only the default seeds ran on the final code**, and pass. About 3,000 ran at `84abb2a7`. The one skip that was found is fixed. **At least 24 failures with repeats or late positions are not traced.** See [long-simulation-run.md](long-simulation-run.md). |
| Equal results without the fast path | **Not shown**: 600 seeds pass either way, but 60 end at other offsets |
| About 3,000 lines in the core, and 12,000 in the package | **6,700 and 25,500** |
| 5 µs and 200 bytes per position | **17 to 30 µs and 490 bytes** at `933f0a7b` |
| A dry run over 200,000 groups in 30 s | **36.6 s** on three cores, with checkpoints within 2.9 s |

## Recovery

[final-comparison.md](final-comparison.md) and [time-breakdown.md](time-breakdown.md) have the runs. The figures are of `d205b70f`.

| Target | Result |
|---|---|
| Recovery from 180 s in 40 s, and then 28 s | 31.2, **52.1** and 29.5 s, the second on a contended host; **none within 28 s**. `023d4171` took 138.8, 117.6 and 213.9 s. |
| Maximum checkpoint age of 8 s, and then 5 s | 8.0, **14.2** and 7.6 s; **none within 5 s** |
| Faster than the baseline, and twice as fast as MirrorMaker 2 | At `f55ad03e`, after 60 s: **16.2 to 17.2 s against 15.0 to 18.0 s**, and against 128 s |
| Incompressible payloads within 1.15 times the limit | **1.56 times, and P5 missed with 11.2 s**, at `f55ad03e` |
| The age with all defaults of `bench recovery` | **Not measured** |
| A 5 s cut in 4 s | **4.6 s**; that reproduction's cut lasts 6.3 s |
| `bench drain` at 200 MB/s per core | **59**; [zstd alone](drain-cost.md) exceeds the target's time |
| 35 µs of worker CPU per copied record | **83 µs** |
| Steady copy lag is no worse | **132 and 86 ms**, against 128 and 72 ms at `1cfb4c80` on another machine |

## Scale

| Target | Result |
|---|---|
| Bixby's 30 minutes on 120 brokers within 1.15 times the limit | 0.99 times, with gateway clients |
| Every promise holds in that run | P2 to P4 and P6 to P8 held. **P5 was missed with 72 s, and P1's time bound with 21 s.** |
| After North's return, checkpoints within 10 s and copies within 15 s more than their backlog needs | **About 65 s, and 54 s** |
| Cost grows no faster than the work | Ten times the brokers, partitions or groups at most double a worker's requests. **At a fixed load, a site's requests still grow with workers times brokers.** See [cost-growth.md](cost-growth.md). |
| Twice the workers carry 1.8 times the load | 2.2, 2.2, **1.7** and 1.9 times per CPU, at a load too small to prove it |
| At least four times the load | **[Not reached](load-multiples.md).** Twice the load completed, and missed P5 and P1's time bound. |
| Up to 1,000 machines | Not run; no question about membership, leases or connections remained |

## Gateway

| Target | Result |
|---|---|
| No skip for nine clients | None in 10 of 21 scenarios at `95d49cd8`. **[Three histories](gateway-ambiguous-histories.md) can skip, and the independent check found one more.** |
| Repeats within a commit interval and the checkpoint age | **Not after a recreation, a split decision or a restore, or for stranded records that a group had processed** |
| A pause of at most 8 s after `switch`, and 20 s after a site dies | 7.1 s, **once 18.5 s**; 11.2 to 19.0 s, and **27 s when faults overlap** |
| 1,000 members within 30 s | **Not shown**: 66 s on three saturated cores. On 120 brokers, 100 members had rejoined after 26 s. |
| 30,000 small fetches and 800 MB per CPU second; 2 ms added | **22,200**; **784 MB** from a copy; 0.4 ms |

## Operators

| Target | Result |
|---|---|
| `audit` and each `status` view within 5 s, with 20,000 groups and 9,000 partitions | At `933f0a7b`: `audit` **6.2 s** at first and then 4.0 to 4.4 s; the views 1.3 to 4.2 s |
| A test runs each runbook's commands | `RunbookIT`; **it adds no fourth site** |
| A Helm chart, a scrape configuration and paging alerts | Rendered and checked; **never run on Kubernetes** |
| A manual of about 12,000 words | About 12,500, besides the gateway's page and the references |
| A [drill](operator-drill.md) from the manual alone | Completed with and without the gateway. Its ten omissions were added; **two misleading outputs remain**. |

## Bug fixes after 0.3.0, at `bd69742c`

| Target | Result |
|---|---|
| Every reproduced loss, leak, skip, crash and false success of 0.3.0 is fixed | 51 of 53. **A gateway can give [the log start as the end](bugs/gateway-end-offset-is-log-start.md), and a replaced site lacks adopted records**, which it now reports. |
| Independent tests find no new bug | **54 found**: 24 in 0.3.0, and 30 in tests of the fixes. 40 are fixed, one of them in part. **14 are open**: three skip records or leave wrong data, and three are regressions that repeat or retain records. |
| A copy gets the records of a gap that it has passed | **No.** [The attempt](late-copies.md) was undone. **Three of 1,500 seeds miss records without a report.** |
| Each fix has an independent test | **Not the fixes of truncations, nor the last two changes**: a gateway member's start in each generation, and no reset passing a former topic. |
| Each open bug has a test that is expected to fail | **Not** the wait of a planned move for an unrelated transaction, and three rows that [the review](test-change-review-after-0.3.0.md) names. |
| Positions cost no more than in 0.3.0 | **8.4 to 9.5 s of CPU per 30 s instead of 3.2 to 3.5 s** at 16,000 positions/s, and an estimate of 450 instead of 350 bytes each |
| `upgrade-test` from `35f0e04a` | Every exercised promise held; P8 was not exercised. |
| `.ci/run` within 25 minutes | It passed in **30 minutes**, partly beside other runs. |

## Slow machines, at `30ec5f54`

[slow-machines.md](slow-machines.md) has the runs, which precede the last fixes of adopted records and skips.

| Target | Result |
|---|---|
| Checkpoints within 10 s in the four small reproductions; the aim is 5 s | 12 of 12 runs on idle cores, with 2.2 to 8.0 s; `35f0e04a` had 3 of 12. **Two of the four still miss it on a contended host.** |
| Checkpoints within 10 s on separate machines, in every phase | **No: 10.9 s in the backlog, 25 s in a mass move and 26.5 s at a return** on 120 brokers, instead of 72 s. **Two of ten shards of the checker saw far more**, which is not traced. A slowed broker and worker gave 7 s during the cut. |
| Harbor's recovery within twice the link's limit; the aim is 1.2 | 1.5 times on 120 brokers. **5.3 times on 27 contended ones**, with an earlier version of the changes. |
| A returning site's copies within twice a stock producer's time | **3.3 times** on 120 brokers. **Not within 130 s** on 27, with that earlier version. |
| The 30-minute outage is no slower than 423 s | **437 s**, on other machines |
| One machine, 180 s: no worse than 31 to 34 s and 8.9 s | 34.1, 35.0 and 31.1 s, against 39.3, 32.0 and 35.1 s of `35f0e04a`: no worse, and **no gain**. 8.7, **over 10** and 7.7 s, against 9.6, 8.9 and 9.7 s. |
| Steady lag and CPU time are no worse | **Not shown.** Whole workers took 10 and 2% more in [two noisy pairs](position-advance-cost.md), and steady lag was not compared. |
| Workers do not block local writes | **They do, [on a saturated broker](bugs/appends-block-local-writes.md).** |
| Each change's gain by itself | In the design entries, mostly from single runs or simulations. **The rotation of IDs and its timeouts were measured only together.** |
| Losses and skips | Fixed: adopted records at a replacement site, a reset that ends a conflict, trials of a group's topics, and two skips after a restore. An independent test found five bugs in those fixes, which are fixed, one in part. **Those last fixes and the speed changes have had no independent test.** |
| Still open | **Three skips after a restore that reuses a leader epoch, one without a test; two false successes of `failover` in simulated seeds, without a test; a shorter holding of adopted records; a reused history ID**; and the earlier lost tail in a compacted copy and log start as the gateway's end |
| `upgrade-test` from `35f0e04a`, and `chaos`, at `e52ce56d` | The upgrade held every exercised promise. `chaos` [**missed P5**](bugs/consecutive-takeovers.md) with 12.1 and 15.4 s, as `35f0e04a` did with 15.6 s, and held the others that it exercised. |

## Limits and further bugs, at `3a6c60e2`

The runs are in [local-writes.md](local-writes.md), [load-multiples.md](load-multiples.md), [worker-limits.md](worker-limits.md), [record-path-limits.md](record-path-limits.md) and [gateway-limits.md](gateway-limits.md). Most precede the last fixes.

| Target | Result |
|---|---|
| Independent tests find no new bug | **45 found**: 16 by three independent tests, 8 by three tests of the fixes, 3 by a review, and 18 in runs and simulations. 34 are fixed, some in part, and **11 are open**. Ten were regressions of these fixes; **two of those are open**, and one is fixed in part. |
| Workers do not lengthen local writes | **They do.** Pacing the creation of copies, and limiting batches, shortened them. **At a saturated leader they still took 43 s**, against 4 to 14 s without workers. |
| Twice and four times the load hold every promise | Both complete, with exact copies and no skip. **Both miss P1's time bound and P5**, with checkpoints of 13 to 18 s and 55 s, and 87 s after a site's return at twice the load. |
| 1,000 gateway members through a switch | No skip, with one gateway. **The longest pause was 30.6 s**, on a saturated machine. |
| One account per resource | A worker's heap and descriptors, and a gateway's buffers and connections. **Not a worker's direct memory, nor a gateway's tables of members and producers.** A heap admits 38 to 54% fewer positions than in 0.3.0. |
| No overload outlasts its trigger | Three are fixed. **[Moves of shards](bugs/shard-moves-prolong-overload.md), and a pause with 60,000 subscriptions, still do** for up to a minute. |
| The budget holds on the wire, and is used | Ethernet frames are charged. **A quarter of a small budget stays unused.** |
| 30,000 partitions, 200,000 groups, a hot partition, and a site's failure in a backlog | No exit, loss or stall that needs an operator. **A million first positions made checkpoints 45 s old.** |
| A copy gets the records of a gap whose holder is unreachable | **In part**: it [waits](silent-peer-wait.md) at a certain loss, which halved the simulated misses. |
| 20,000 survivor seeds without a silent miss | **Two miss records without a report**, at `8fa02ead` |
| 20,000 position seeds on the final core | **About 18,000, on earlier commits.** One new lost rewind is open, and about 50 failures with repeats or delays are not traced. |
| An ordinary move is no rewind | **No**: 332 reports in the benchmark's move and failback |
| The reproductions of 0.3.0 | 55 of 56 exit with 0, at `9b16ef8f` and `615cd0dd`. **[The log start as the end](bugs/gateway-end-offset-is-log-start.md) remains**; a fix was undone. The four of slow machines had 9.2, 7.4, 2.0 and 8.3 s. |
| The reproductions of earlier releases | 79 of 83 exit with 0 at `63f954a5`, **before most of these fixes**. **Old clients still receive markers.** That of 16,500 topics timed out on 3 and 4 cores, and passed on 11 at `615cd0dd`, with the last copy after 308 s. Two measure ages through commit metadata, which 0.3.0 no longer copies by default; with `groups.copy-metadata` they pass at `3a6c60e2`. |
| `GatewayFaultsIT` | 21 of 21 at `dafb98d2`. **Not with two gateways behind one address.** |
| `upgrade-test` from `35f0e04a`, at `615cd0dd` | Every exercised promise held; P8 was not exercised. **`chaos` was not run outside CI.** |
| Each fix has a test that was seen failing, and an independent test | **Not all.** Several tests of copies and of the gateway were not run without their fixes, and the fixes that only simulations show had no test on real processes. |
| Each open bug has a test that is expected to fail | **Not** the two overloads, blocked writes, wide first commits, a static member behind a gateway, a deleted position after a switch, a late time margin, and a planned move's wait. |
