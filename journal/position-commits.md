# Committing translations: TxnOffsetCommit against plain commits

## Problem

Each site commits about 2,700 groups per second for other sites. A translation must not replace a local commit, be
exported as if it were one, or come from a worker that has lost its shard.

## Options

| | `OffsetCommit` | `TxnOffsetCommit` |
|---|---|---|
| Group has members on other topics | `UNKNOWN_MEMBER_ID` | Accepted |
| Told apart from the application's commits | Only by overwriting its metadata | By producer ID |
| Paused worker resumes | Overwrites newer offsets | Fenced by epoch |
| Local commit arrives first | Overwritten | Transaction aborts |
| Atomic with the stored state | No | Yes |

Broker CPU per group of 10 partitions, from one embedded 4.4.0 broker and 4,000 groups per run. The variants alternated;
these are the three rounds after two warm-up rounds. The machine was heavily oversubscribed, so only ratios matter.

| Variant | µs per group |
|---|---|
| Plain commits | 119, 102, 93 |
| Transactions of 500 groups | 139, 144, 200 |
| Transactions of 16 groups | 368, 365, 399 |

Transactions were chosen for correctness. At the `bixby` load, 50 shards with a 300 ms cycle have about 16 groups each,
so they cost three to four times what plain commits would, before the state records. The fixed part is about 3.5 ms per
transaction. A longer gap between transactions would trade age for broker CPU; the interval is now 0.6 s.

## Failures

- **Pipelining a transaction's commits failed every time.** Until the partition has a record of the transaction, the
  broker verifies each request with the transaction coordinator, and a second request fails the pending one with
  `COORDINATOR_LOAD_IN_PROGRESS`. The tests had one group per transaction; the demo found it. The first request now goes
  alone, and the simulated coordinator enforces that.
- **A delayed `EndTxn` can end the next transaction**, because these request versions keep the epoch. Simulation seed 280
  stalled a shard for 12 s. A marker that arrives before the decision now reloads the shard at once. That still let it commit a translation
  that had to abort, so `EndTxn` is no longer resent within an epoch ([position-skips.md](position-skips.md)).
- Any request with an unknown outcome discards the shard's memory and takes a new epoch. Recovery is then the same code
  as a takeover.
- **The stall timeout first covered a whole transaction.** In a full-load run on an oversubscribed machine it reloaded
  shards 113 times, which added load. It now runs from the last response or progress of the tail. The run was not repeated.

## First end-to-end runs

`bench positions --scale 0.05 --brokers 1 --duration 15s --warm-up 5s` (1,000 groups) on a shared 32-core machine:

| Load average | Age p50 / p99 / max | Translation error | Skips in moves | Promises |
|---|---|---|---|---|
| 52 | 0.9 / 3.2 / 3.4 s | 0 | 0 | Held |
| 82 | 1.4 / 17.9 / 23.0 s | 212 | 0 | P5 violated from the first commits until the groups had moved; P4 by 6 missing positions |

The first run used 0.21 Mbit/s (0.14 with idle groups) and 0.40 worker cores per site (0.20 idle). The cause of the
second was not isolated. In the one full-load run, at a load average near 100, copies lagged by over two minutes and the
checker's checkpoint age kept rising after the backlog had drained. [position-speed.md](position-speed.md) has the causes.
