# Budget leases

## Problem

Up to 150 workers share one budget per direction. The sum must stay below it through crashes, pauses and two leaders, and
one backlog must be able to fill it.

## Who may send, and for how long

A worker that hears nothing cannot tell whether the leader has died or has given its share away. The options were compared
on paper; only the last was built.

| Option | A worker dies | The leader dies | Broker failover |
|---|---|---|---|
| 1 s leases | Share unused for 1 s | All data stops | All data stops |
| 15 s leases | Share unused for 15 s | Rates frozen for 15 s | No effect |
| Equal shares with lending between peers | Needs agreement on membership anyway, and N² messages | | |
| 1 s leases with two proofs each | Share unused until 1 s after eviction | Rates frozen for 1.3 s | No effect |

A holder's proofs are a grant, or its own group coordinator confirming its membership (for at most 6 s). A leader's proofs
are its coordinator, or acknowledgements from every worker of the link. Senders lease directly from the owner's leader. The
first design had the owner's workers grant rates for what they receive, which needs a second level of leases.

`BudgetSimulationTest` found no second above the budget in 1,000 seeds. It finds one when leases never expire, and when
coordinators confirm stale assignments.

## Estimating demand from saturation (replaced; last in 662f3be^)

The transport queues only 20 ms, so it cannot see a backlog, only that its bucket is empty. A steady worker on a tight share
looks the same. The table gives the simulated use of the budget with one backlog among six senders, whose other five carry
bursty steady traffic (a steady total of 15% or 60% of the budget; 90 ms; mean of 10 seeds, worst 3 s in brackets).

| Estimator | 15% | 60% |
|---|---|---|
| 0.5 s average, +2%, +30% per saturated second; backlog at 1.3 times the average | 95.9 (93) | 91.2 (89) |
| The same with +0% and +3% per second (queues reach 1.8 s) | 96.4 (91) | 94.9 (91) |
| 2 s average, slow growth; backlog at 1.4 times the average (first second only 77%) | 97.1 (97) | 95.3 (94) |
| The same at 1.2 times (bursts pass for backlogs) | 96.0 (89) | 95.0 (91) |
| **Cumulative sum of bytes above the average** (first second 85%) | 97.1 (97) | 95.5 (93) |
| The same with growth 0.06 t⁴ | 96.8 (95) | 93.7 (91) |
| The same, and 3 s of saturation count as a backlog | 96.9 (94) | 93.1 (89) |

Wrong guesses: that a few percent of headroom are free (growth compounds and overshoots), and that sending every small
increase at once would help (it fixed no failing seed and broke a ramp-up test).

That estimator failed two checks, which were then wrongly relaxed: 95% over 3 s with steady loads, and 10 ms of pacing delay
at 60% load. Both are restored.

## Reported backlogs

The source now estimates its unsent bytes from log end offsets, and demand is the arrival rate plus the backlog per 0.6 s.

| Simulation | Saturation | Reported backlog |
|---|---|---|
| Seeds of 1,000 below 95% over 3 s | 155 (worst 86%) | 0; of 6,000, one (seed 4445, 94.98%) |
| Use at 15% and 60% steady load (worst 3 s) | 96.9 (94), 93.1 (89) | 97.4 (97.2), 96.6 (96.2); 5 seeds |
| A steady load rises during a backlog | Up to 5 s to get its share | Longest wait 0.36 s for 10% to 30% |

| Longest pacing delay at 60% load | Range |
|---|---|
| New estimator alone (16 seeds) | 8.6–16.0 ms |
| Reserve kept for bytes that would wait over 6 ms (16 seeds) | 7.7–14.2 ms |
| Instead, an overdraft of 10 ms of recently unused rate (40 seeds) | 0–8.1 ms |

Wrong guess: that noisy shares caused that delay. It was runs of large bursts. The overdraft delays each decrease by 10 ms.

The real product gained far less than the simulation, whose backlogs are exact. Packet level, 90 ms, limit 6.4 s, on a machine
with a load average of 45 to 225, so differences below about a second mean nothing:

| Build | Recovery | Ramp | Use |
|---|---|---|---|
| Saturation estimator | 9.2, 9.5 s | 0.9–1.3 s | 91–94% |
| Reported backlogs (662f3be) | 12.1 s (link done at 9.1 s) | 1.1–1.2 s | 89–90% |
| Plus stripes, pauses, earlier sessions (4544bae) | 9.9, 9.1 s | 0.8–1.2 s | 92–94% |
| Plus overdraft (52679c5) | 8.8 s | 0.8–1.0 s | 91–94% |
| Plus backlog weights averaged over 5 s | 9.0, 9.1 s | 0.9–1.1 s | 90–95% |

Traces showed almost no unused leases and few second charges, but shares that summed to about 91%: a moved share idles for a
round trip, and noisy estimates kept moving them. A bug added to it, because a worker without a lease counted as saturated and
lost its ramp-up time. Its fix is not measured, here or in docs/links.md, whose rows come from the last three builds.

Three runs that overlapped at a load average of 158 recovered in 10.1, 14.5 and (through the proxy) 16.8 s. Two of them
violated P5 for groups' first positions around the end of the warm-up (11.2 and 14.1 s). The cause was not isolated.

## Leaders without a coordinator

- **A dark site during a broker failover.** No two quorums both tolerate a dark peer and intersect, so either the old leader or
  a newly started one must wait. Each now takes half for 20 s, instead of one taking only the reserve.
- **Evicted workers as witnesses.** Seed 3225 reached 119% of the budget: an evicted leader kept its authority through evicted
  peers, while their replacements followed its successor. A peer's acknowledgement now needs its own coordinator's confirmation.
- **One test was wrong.** It required the full rate with all three coordinators down. Workers cannot distinguish that from
  having all been replaced, and the replacements cannot distinguish it from a cold start, so that test and a fast cold start
  together contradict P6. It is replaced by the same 97% with any one coordinator down, and by a test of that replacement.
- **Restarted generations.** A leader with a stale, higher generation took a new worker for an evicted one. An eviction now
  needs a generation above all that the leader had seen while the worker was a member. A term also ends at a new generation
  after 6 s without a proof.
- **A freeze of 7 s** followed each leader change while a site was dark. A successor now redivides the valid rates that it knows.
- **Evicted workers as the successor's witnesses.** The mirror image of seed 3225, which a run of 100,000 seeds found only once
  it no longer stopped at its first failure: 9 seeds, up to 147% of the budget. A successor took any request from a peer site as
  proof that the old leader had lost that site, even one from an evicted worker. It now needs the same confirmation, which adds a
  round trip to a change of leader.
- **A revived leader.** Seeds 2529 and 90864 (111% and 103%): workers followed a successor and then returned to the old leader,
  which had missed that term and took their acknowledgements for an unbroken authority. Requests now name the owner's
  generation, and count only if the leader was confirmed in that one.
- **A recreated lease.** Seed 29010 used 82%: a killed worker's request arrived after its lease had expired, and the new lease
  could not be recognized as evicted, so it blocked its rate for 6 s. The leader now remembers the holders of expired leases.

## The cost of moving shares

Seed 58557 used 94.9% at 180 ms. A steady worker finished catching up, and its share then followed the noise of its load. Every
move idles the moved rate for a round trip, and an increase below 5% of a share also waited for the holder's next request.

| Variant (use over 3 s, both directions) | Seeds | Seed 58557 | Worst | 1st percentile | Mean |
|---|---|---|---|---|---|
| Before | 1,500 | 94.9 | 95.6 | 96.20 | 97.32 |
| Increases above 0.4% of the budget are sent at once | 5,000 | 96.6 | 95.7 | 96.42 | 97.42 |
| That, from 0.2% | 5,000 | 96.4 | 95.7 | 96.45 | 97.44 |
| That, and decreases are reported from 0.5% instead of 2% | 1,500 | 96.5 | 95.6 | 96.35 | 97.48 |
| That, and the steady rate is 87% of the arrivals instead of 90% | 5,000 | 96.4 | 95.3 | 96.46 | 97.43 |
| That, and demand changes below 6% are not reported | 5,000 | 95.6 | 95.5 | 96.50 | 97.50 |
| **That, and small backlogs drain in 0.85 s instead of 0.6 s** | 5,000 | 96.7 | 96.0 | 96.80 | 97.49 |
| The last two together | 5,000 | 96.9 | 95.9 | 96.87 | 97.58 |

The longer drain time lengthens a steady worker's queue during another's backlog, by arithmetic from about 60 to 85 ms.
