# Where a position shard's durable state goes

## Problem

At a0effeb every position transaction also wrote `__sitemirror.checkpoints`, and often `__sitemirror.clamped-positions`. A shard then stopped if a broker failed that had a replica of any of four
partitions. Once the [transaction writes only offsets](position-isolation.md), versions, conflicts and unclamped values need another way to become durable.

## Candidates

| | State records (bc23061, kept) | Control groups (0810a76, reverted in 597f0eb) |
|---|---|---|
| Location | The two topics, without transactions | Commit metadata of groups that map to the shard's offsets partition, in Base64 |
| Built | Completely | Write and load of the state. No fencing, migration, refresh or splitting of values above 4,096 characters. The clamped topic stayed, because clients read it. |

One machine with a load average of 60 to 120, five brokers per site, replication factor 3, one worker per site. For each offsets partition without a replica on the victim, one group advanced and
one rewound every 2 s, on a data partition that had none there either. Stock consumers polled `committed()` at the target. The victim got SIGKILL. Three kills each; the candidates ran one after the other, not alternately.

| Maximum age, s | State records | Control groups |
|---|---|---|
| Advances | 0.8, 0.8, 0.9 | 1.0, 0.8, 0.8 |
| Rewinds, state partition on other brokers | 0.9, 1.0, 0.9 | 1.3, 0.8, 8.9 |
| Rewinds, state partition on the victim | **8.2, 10.5, 8.3** (all 28 groups above 2.5) | 1.2, 0.8, 4.7 (1 of 40 above 2.5) |

The three late groups in the last run of the control groups were not traced. That build still had the connection faults in [position-isolation.md](position-isolation.md).

## Decision

Control groups win this measurement, and the state records miss P5 for a new version in about 3 of 40 shards at 40 brokers. The records were kept for reasons that were not measured:

- Snapshots would go into the log that a coordinator must load at each failover, which every application group of that partition waits for.
- The state would expire with `offsets.retention.minutes`, be deleted by scripts that remove empty groups, and depend on `offset.metadata.max.bytes`.
- A power loss would take a rewind from both copies at once. With two logs, either restores it.
- The released client reads the clamped topic, so that partition remains a dependency of a rewind anyway.

A combination would close the gap, and was not built: write only the new versions to a control group while the state partition stalls.

## Fencing without a transaction

| Option | Outcome |
|---|---|
| An owner number in each value | Compaction keeps a former owner's late record and removes the valid one, and also removes the claim that shows which was late |
| The owner in each key | Every takeover rewrites the whole state, and a late record resurrects a deleted member |
| An epoch from `InitProducerId` | Needs a transaction coordinator, and an expired ID fences nobody |
| **The expected offset in a record header** | Each record shows by itself whether it is valid, also a tombstone and an owner's own delayed retry |
| **In addition, the next epoch of a reserved producer ID** | Needed for the clamped topic: clients ignore the header, and would drop rewound records until the repair |

## Wrong guesses

- The first version completed a snapshot only once the clamped partition was durable too. Positions are clamped for a moment all the time, so that partition's failover held back every new version of the shard.
  Now only a translation below a replaced unclamped value waits.
- The first version of the probe compared local offsets with origin offsets, and missed the copy's markers. Advances then seemed to take 0 s and rewinds 3 s.
- Writing the new records under the old keys would have been simpler. But a0effeb ignores records outside transactions, and compaction would have removed the ones that it reads if a shard returned to it.
