# Tests that changed after a failure

A test that was wrong must be replaced by one as strict. A model that wrote none of these changes compared each with its
predecessor. It read the diffs and ran nothing, so the gaps below are derived from the code, not reproduced.

| Change | As strict? |
|---|---|
| All coordinators down (`52679c5`) | Stricter for P6; weaker for availability, with reason |
| 3 s utilization and 10 ms delay (`662f3be`) | Limits restored; two changes of `a323252` remain |
| Late acknowledgement (`cee9e44`) | Nearly |
| Deposed leader's end offset (`29b04d9`) | Not during broker faults |
| `chaos` schedule (`a4f75fa`) | No |
| `MigrationIT` (`2b924a3`) | Not for the seeded offset |
| Full-load harness (`72f4528`, `028531c`) | Same limits; sparser sampling and a lighter load |

## Budget simulation

- **Coordinators.** The argument in [budget-leases.md](budget-leases.md) holds: full rate without any coordinator conflicts
  with P6. The replacements keep 97% and the peak check, and add replaced workers that keep running. No scenario now takes all
  three coordinators down, so none asserts the documented fallback to reserves in that state. Two outages at once occur only
  at random, without a check of the rate while they last.
- **Restored.** `662f3be` reverses the relaxations of `f05a197`: 95% over 3 s with steady loads, 8 s after the faults, and
  10 ms at 60% load.
- **Not restored.** The earlier `a323252` made two changes that its message omits. The 10 ms bounds each burst's delay instead
  of the longest time with a non-empty queue. That is the right measure of delay, but a queue that never empties now passes.
  Loads are also drawn again after the last fault. That guarantees a live backlog, but the new demand can hide an allocation
  that stays wrong until demand changes.

## History checker

- **Late acknowledgement.** In-order acknowledgements are checked as before, and so are all reads. A late one is compared only
  with the latest offset: (sequence, offset) = (0, 0), (2, 2), (1, 0) passes, and only the readers can find that loss. The
  cause of the original report is probable, not confirmed.
- **Deposed leader.** A position past the end is reported only once a majority of brokers confirm the answer's leader epoch.
  After a later epoch or failed metadata requests, the report is dropped without a retry or a count. A real violation during
  a leader change is therefore missed if the copy then catches up. The skip check and the final check for unreachable offsets
  remain. The filter has no test, and only one of the 53 reports was traced. Repeating `ListOffsets` at the new leader would
  narrow the gap.

## The `chaos` schedule

The default is milder: worker faults start together after 3 to 5 s of recovery, and a storm spares one worker. It no longer
tests takeovers without an interval, for any promise. The design's P5 has no exception for them, so this changed the timing
of a failing test instead of fixing the system. The failing runs had load averages of 52 to 238, so the schedule was not
isolated as the cause, and the milder one still fails P5 (13.8 s).

[fault-tests.md](fault-tests.md) discloses the change fully. docs/guarantees.md states the limit, and docs/testbed.md names
`--back-to-back` but omits the spared worker. `ChaosIT`, which has never passed, is opt-in since `b0c0553`, so a passing
`mvn verify` includes no run of `chaos`.

## `MigrationIT`

The additional partition follows the documented seeding rule. The key set, and the committed partition's offset and metadata,
are still exact. The seeded offset is not asserted: the partition is empty, so any value above 0 violates P4 and still passes.

## Full-load harness

No limit changed, and the readers still check every record at both isolation levels.

| Change | Effect |
|---|---|
| Reads every 1 or 3 s instead of 0.1 or 0.4 s | Lag is measured as of the last fetch. Shorter peaks are missed, and a blocked reader freezes the lag instead of raising it. Arrivals are backdated, which overstates clamped ages while the reader keeps up. |
| Positions fetched after 0.6 s instead of 0.3 s; up to 6 s apart instead of 1 s during an outage | A wrong position that is overwritten between two fetches is missed more often. Ages are not understated. |
| Producer batches of 64 KiB instead of 16 KiB; a tick of 10 ms instead of 2 ms; 8 network threads; system socket buffers | The record rate is the same, but P1's latency bound and P5 are easier to meet. Gains across these commits are not the replicator's alone. docs/benchmarks.md omits the batch size and thread count. |
| Parallel collector in the brokers, MirrorMaker 2 and the checker | No check changes. Longer checker pauses can be measured as lag. |
| `--group-ramp-up` | Off by default. When set, it avoids a known P5 violation: 20,000 first commits reached an age of 21 s. [baseline.md](baseline.md) names it for its runs; docs/positions.md quotes 10.5 s and 13.5 s without `--step-interval 30s --group-ramp-up 40s`. |

## Changes undone after this review

- `chaos` uses its original schedule by default again, and fails P5 with it. The milder one is `--recovery-intervals`.
- The checker's filter for deposed brokers is removed. A position past the end that such a broker reports must be traced.
- `MigrationIT` asserts that the seeded offset is within the copy, which holds only fence markers.

The two parts of a323252 that remain (burst delay, redrawn loads) are still in the budget tests.

## Later changes to `chaos` and the checker

No limit, seed or schedule changed. Another model read the first four and found the gaps that are noted; the others are not reviewed.

| Commit | Change | Evidence and effect |
|---|---|---|
| `2dbeac7` | `ListOffsets` goes to every unfenced replica at once, and the first answer of the highest leader epoch counts | A resumed, deposed leader had answered with its old end. `EndOffsetQueryTest`. Gap: if the current leader does not answer and the copy grows before the retry, a violation is missed, as it was with the admin client's retries. |
| `3664bfc` | One more observation at an age of 9.85 s | Observations 1 s apart could report a position that arrived after 9.1 s. The age is still an upper bound. |
| `b0d7294` | The first fault waits for every group's first positions | The warm-up of 12 s was shorter than a commit interval plus P5's bound, which explains `ChaosIT`'s skips. A late first position still violates P5. No fault now hits a group before its first translation. |
| `4540da7` | Restarts use class-data sharing | Restarts are faster, which makes P5 easier to meet on shared cores |
| `6b8970f` | An unfinished end offset check is outstanding | From that review. A run waits for it, and `ChaosIT` fails if one remains; the command only reports the count. |
| `58d68e9`, `a5a2219`, `4efb1d1` | No bytecode verification; a smaller young generation; the shaper and checker have a higher priority | Less CPU per start. On two cores, link handshakes had timed out for a minute; a starved shaper is the probable cause. |
| `fdb6514` | `ChaosIT` runs in every build | Unchanged with 8 or more cores. **Weaker below that:** one broker per site, no broker faults and a lighter load. |
| `0a0181a` | A worker that exits by itself fails the run | Stricter. Two of four crashes had gone unnoticed. |

The long runs in [fault-tests.md](fault-tests.md) used a lighter load than the default, through options.
Two later changes, `e149496` and `276d83e`, are described [there](fault-tests.md#two-more-failures-in-the-test).
