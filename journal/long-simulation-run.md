# 100,000 simulation seeds

    mvn -Dquick -pl worker -am test -Dtest='*SimulationTest' -Dsimulation.seedCount=100000

## Results

No limit was changed. The run at `a201083` had idle priority on a fully loaded machine, and was stopped after 18 minutes. Positions
alone take more than an hour of CPU time.

| Simulation | First run, `90b5db5` | All seeds passed at | `a201083` |
|---|---|---|---|
| Sink | Passed | `90b5db5` | 100,000 passed |
| Data lane | Passed | `90b5db5` | 100,000 passed |
| Budget | Seed 58557: utilization 94.9%, expected 95% | `989e942` | Not finished |
| Membership | Seed 7819: an assignment took 0.31 s, expected 0.29 s | `83c5a74` | Not finished |
| Positions | Seed 7467: a position was behind after 10 s | `654b8d4` | 10,000 passed |
| Translation | Seed 90803: a position repeated records | `654b8d4` | 100,000 passed |

At `4f03a46`, positions passed all 100,000 seeds again, and membership failed seeds 6342 and 56590. The latest runs follow. Between
them, connection attempts changed, which all but the sink's and the translation's simulations use. The second had two cores for 15 minutes.

| Simulation | 100,000 seeds at `d5e4d36` | 10,000 seeds at `5bdfbf1` |
|---|---|---|
| Sink | Passed | Passed |
| Restore | Passed | Passed |
| Data lane | Passed | Passed |
| Budget | Passed | Passed |
| Membership | Passed | Passed |
| Positions | Seed 46548 failed; it passes with the test of `4891cce` | Not finished |
| Translation | Passed | Not run; its classes are unchanged |

At `a009f58`, the sink and position simulations, which now also drop markers, passed 30,000 seeds each. An attempt at 100,000 was stopped after 10 minutes without a result.

A simulation used to stop at its first failing seed, which hid four more in translation, and violations of the budget
([budget-leases.md](budget-leases.md)). It now reports up to 20.

## Causes

| Seeds | Cause | Fix |
|---|---|---|
| Positions 7467 | A moving `assign()` group came back to one site at equal intervals, once after a rewind. It looked like one consumer with a slow commit interval, which is protected until its next commit is due. | A commit below the site's last one, over a translation, counts as a move |
| Membership 7819 | A lost wake-up | `83c5a74` |
| Membership 6342, 56590 | A [deleted group's generation](membership-and-eviction.md#a-deleted-groups-generation) delayed the next assignment by 2 s | `bb282ca` |
| Positions 46548 | The test resolves conflicts after one commit. Its consumer skipped that commit, because an open transaction blocked its offset fetch. The next one started a [false conflict](position-conflicts.md#conflicts), which held a third site at the lower position. | The simulated consumer retries the fetch |
| Translation 90803 | A new owner copied deleted records again. Its map had the same segments, so no translation was invalidated. | Another owner's map must contain the previous map's last record |
| Translation 89421 | The same, but header searches kept the old ranges | They are discarded too |
| Translation 23622, 55795, 71048 | After a truncation, an owner copied compacted records again, and a power loss took its map. The next owner recovered from an older map and took the repeats for a new segment. | The recovery cuts the map at the first repeated record and reads the headers from there |

The first guess for seed 7467 was that it showed the known cost of protecting slow consumers ([position-skips.md](position-skips.md)).
That cost remains, but this history could be told apart.

## Skips, lost rewinds and false successes of positions at `238b0221`

These seeds of 100,000 had not been traced. Each was run again on that commit, with every version of its checkpoints printed.

| Oracle | Seed | Cause | State |
|---|---|---|---|
| `NO_SKIP_AT_LATEST` | 75540 | A subscription was compacted unread, and a similar topic appeared | [Fixed](bugs/compacted-subscription-misses-new-topic.md) |
| | 72902 | The group's site went dark 0.3 s after its first commit, which had reached only one site. That was cut off 2.3 s later. | [Open](bugs/ambiguous-histories.md) |
| `REWIND_KEPT` | 89919 | A member started without an offset, and inherited a rewind that it never fetched | [Fixed](bugs/rewind-under-member-without-offset.md) |
| | 69002, 17054 | A forward reset within 7 s of a commit without a leader epoch counted as an advance | [Fixed](bugs/forward-correction-of-assign-group.md) |
| | 60018 | The rewind was exported 0.4 s late, because a takeover waited for its state partition | [Open](bugs/rewind-waits-for-state-partition.md) |
| | 14023 | A rewind arrived between the start and the first commit of an `assign()` consumer. It was raised to the offset at which that had started, so the oracle's exemption for unread translations did not apply. | [Unavoidable](bugs/ambiguous-histories.md) |
| `FAILOVER_SUCCESS` | 47444 | A run with a stale leader epoch outlasted a later, exact one | [Fixed](bugs/inexact-run-hidden-by-earlier-commit.md), except for 8 s |
| | 80610, 44775 | A client started at `latest` and never committed in a partition, so its seed is the log start. It gets records that are older than the group, and skips none. | Documented, with `groups.latest`. No worker can see such a start. |

The other three false successes follow the lost rewinds 89919, 69002 and 17054. No oracle was changed.

Lost rewinds had risen from 1 to 5 since `fb9c3faa`, so a regression was suspected. None of the five traces involves the recovery or the gaps that changed in between.
The histories were not run on `fb9c3faa`, where the seeds differ.

| Earlier seed | Commit | Cause | State |
|---|---|---|---|
| 17675 | `fb9c3faa` | A lost wake-up held a commit, and with it its shard's age | [Fixed](bugs/commit-conversion-never-resumes.md) |
| 13171 | `fb9c3faa` | An origin exported its peers' versions of one run in turn | [Fixed](bugs/start-id-oscillates.md) |
| 35462 | `fb9c3faa` | A takeover lost the unclamped value of a site's own checkpoint | [Fixed](bugs/takeover-in-refill-lowers-position.md) |
| 4973 | `fe3c3ba0^` | A returned override was taken for a lost rewind | Fixed in `fe3c3ba0`, and [open after a restart](bugs/lost-site-state.md) |

## 100,000 seeds of positions at `060f4400`

100 seeds failed, and none threw an exception. No oracle was changed.

| Oracle | Seeds that evaluate it | Seeds that violate it |
|---|---|---|
| `WITHIN_LOG` | 99,497 | 0 |
| `NO_SKIP` | 99,497 | 0 |
| `REWIND_KEPT` | 27,966 | 4 |
| `NO_SKIP_AT_LATEST` | 95,287 | 1 |
| `MEMBERS_KEEP_OFFSETS` | 6,936 | 0 |
| `BOUNDED_REPEATS` | 99,160 | 44 |
| `BROKER_ISOLATION` | 8,419 | 5 |
| `STATE_ISOLATION` | 4,324 | 3 |
| `REPORTED_AGE` | 99,225 | 64 |
| `REPORTED_STATE` | 100,000 | 8 |
| `FAILOVER_SUCCESS` | 89,263 | 8 |
| `FAILOVER_COMPLETES` | 87,855 | 15 |
| `NO_FALSE_CONFLICT` | 100,000 | 2 |
| `INDEPENDENT_CONSUMERS` | 4,163 | 0 |
| `OVERRIDE_REPORTED` | 4,213 | 0 |
| `FALSE_REWIND_REPORTED` | 62,992 | 16 |
| `PROBLEMS_END` | 100,000 | 1 |

All skips, lost rewinds and false successes were traced, except 72902, which is explained above. The other 90 seeds were not.

| Oracle | Seed | Cause | State |
|---|---|---|---|
| `NO_SKIP_AT_LATEST` | 72902 | As at `238b0221` | [Open](bugs/ambiguous-histories.md) |
| `REWIND_KEPT` and `FAILOVER_SUCCESS` | 78768, 27034, 69880 | A reset arrived between the start and the first commit of an `assign()` consumer, as in 14023. It did not lower the offset at which that had started, so the oracle's exemption did not apply. | [Unavoidable](bugs/ambiguous-histories.md) |
| `REWIND_KEPT` | 65876 | A site was reset while another site's lower rewind was pending there. A site keeps its offset for 7 s after a commit, so the lower one arrived 2 s after the oracle's limit. | Late, not lost. That rule is documented, and unchanged since `91d0dc26`. |
| `FAILOVER_SUCCESS` | 35971, 41360, 43237, 93403 | A member joined between an expiry and the next translation. Its run lacked an old rewind, and was repeated. | A regression of `863a4358`, [open](bugs/join-after-expiry-repeats-run.md); its fix `84a5030c` was undone |
| | 41670 | A copy was deleted at the instant of the group's first commit, so the group got a seed at the log start | [Listed](bugs/unread-commits-lost-with-topic.md); a scripted history loses that commit on `91d0dc26` too |

The seeds that were run on `91d0dc26` have other histories there, so only scripted tests compare the two commits. The one for an `assign()` consumer that commits over a rewind has the same result on both.

With `84a5030c`, 14 of the 23 failing seeds that have an expiry pass. Only seeds 0 to 19,999 were run again in full: none has a skip, a lost rewind or a false success.
21 of them violate other oracles, and each of those also fails without the fix.

## Positions at `84abb2a7`

The target of 100,000 seeds is missed: three busy cores ran between 2,000 and 3,000 seeds from 500,000 to 529,999, and under 1,000 history seeds of four episodes from 610,000. An idle core runs about 10 per second.
The profile is flat: idle ticks take half of the time, and no method over 4%.

| Seeds | Result |
|---|---|
| History 610788 | A skip and a false success after a restore, a raised start and a lost tail. Fixed afterwards by the first option below. After the second loss, `ConversionPlanner.findCorrection` marks the position as one in the first tail, whose leader epoch the restore has reused. The next commit therefore takes that whole tail as read, including its deleted records. |
| History 610247; 515415 | [Fixed](bugs/late-translation-holds-position.md) afterwards |
| 508169, 508578, 516276, 508607 | Repeats, or a late position. Not traced. |
| 0 to 599, with and without the fast path | No violation in either. The final offsets differ in 60 seeds, presumably because requests draw from the scenario's random numbers, so equality is not shown for those. |

In 610788, the checkpoint has the first tail shortened to the records that the group has read: `37>18` instead of the copy's `45>18`. `markLostTail` compares gaps by equality, so it takes that tail for a new one and adds `68>18`.
`ConvertedCommit.findTailReadEnd` returns the higher of the two, 68.

| Option | Result |
|---|---|
| `findTailReadEnd` takes the lowest of the gaps with one end and leader epoch, and so never returns a higher offset than before | The seed passes, as do the tests of `position` and `offsetsync`, except default seed 663 (`REPORTED_AGE`), which fails identically without the change. The wrong mark remains, and briefly lowers the origin's offset. |
| Omit the mark if a gap has the same end | Not tried. Two restores of one backup also give two tails with one end, and a missing mark can skip records. |

## New seeds at `2936f17a` and `6c935a1b`

The target of 20,000 seeds on the final core is missed: three shared cores ran about 18,000 on two earlier commits. The second has the fixes of conflicts, restores and trials; later changes to positions concern only the answers of commands.

| Commit | Seeds | Failed | Skips, lost rewinds and false successes |
|---|---|---|---|
| `2936f17a` | Over 5,000 position seeds between 8,100,000 and 8,129,999 | 14 | 8116096: [fixed](bugs/regained-checkpoint-undoes-rewind.md) |
| `6c935a1b` | Positions 8,200,000 to 8,205,999 | 18 | 8203032: [open](bugs/lost-site-state.md#a-compacted-rewind-and-the-loss-of-the-whole-state) |
| | Positions 8,400,000 to 8,402,999, three episodes | 24 | 8401701: the same. 8402716: the simulation expires a seed 1.3 s after its commit, which is an operator's deletion to the workers. |
| | Histories 8,300,000 to 8,303,999, three episodes | 2 | 8300075 and 8301087: a defect of `SimulatedFeed` |

That feed looked for the record before its position only in the copy's log. While the record waited in the sink, a change of the origin's worker made it report a divergence at the log end, again and again. Both seeds pass since it also compares the record that it delivered last.

The other failures are repeats, ages or reports, and were not traced. Their most frequent oracles are `BOUNDED_REPEATS`, `REPORTED_AGE` and `STATE_ISOLATION`.
