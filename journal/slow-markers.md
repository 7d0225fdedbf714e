# A worker's own late markers

## Problem

At four times Bixby's load, with a tenth of the brokers saturated, 24 workers started 231 new producer epochs in three minutes, although no worker failed.
Each queued a marker for the 400 partitions of its shard, and position transactions waited behind those.

After 2 s, a worker takes its shard's transaction for [incomplete](incomplete-transactions.md) and claims the partitions. That was designed for a marker that never arrives. On a slow broker it arrives a little later.

## Causes

| Logged reason | Count | Cause | Now |
|---|---|---|---|
| Out of order sequence number | 79 | The claim found no producer state, and chose an arbitrary sequence. The late marker then created a state that expects 0. | The writer reads that marker, and continues at 0 |
| Claimed by another owner | 93 | The late claim marker of this worker's former session. Each restart left further ones in flight, so this sustained itself. | The worker remembers its last 1,000 claim IDs |
| The incomplete transaction has another epoch | 29 | The monitor still had the former session's transaction | A new epoch discards that observation |
| Fenced by a later epoch | 13 | The claim continued the old epoch, and the session's own marker followed | Only that partition is taken over again |
| Already has the epoch | 10 | A repeated takeover found its own marker | It claims the partition |
| Others | 7 | A later session's or a former one's epoch | Unchanged |

The runs at Bixby's own load had 15 of the first kind.

## Why that is safe

- **Sequence 0.** The writer has read every entry since its claim, and found a marker of its session's own epoch but no batch. Any other writer of that epoch needs a later claim.
  The first batch is still read back. A batch with an unknown outcome keeps the old path.
- **A former session's claim** stops other owners, so that its writer can append. That session ended before this one looked at the log, so it never reads a marker that arrives later.
- **A repeated takeover** treats the writer's last batch as any predecessor's. It needs no new epoch, because that batch had an older one than the session.

**A wrong guess:** the first version restarted the sequence after any session's marker, because "a second claim would find exactly that state". But a second claim also stops the marker's owner.
A paused owner whose fence marker followed the successor's claim wrote at sequence 0 too, and read nothing back. The broker acknowledged its batch as a retry of the successor's.
If the origin was compacted between their reads, a record was lost or repeated. `LateFenceMarkerTest` failed 12 of 20 cases; 5,000 seeds of the simulation had not found it.
Such a marker now costs an epoch again.

## Results

| | Before | After |
|---|---|---|
| `SlowMarkerTest`, 20 seeds each, with markers up to 12 s late: new partitions that needed another epoch or did not finish | 3 | 0 |
| The same for a takeover | 14 | 0 |
| A former session's late claims | 20 | 0 |

The five changes were measured only together. Each variant of `SinkSimulationTest` passes seeds 0 to 4,999, including a new one with late markers and former owners.

Its first version failed seed 4693: a marker that was 10 s late outlasted a simulated power loss of 6 s, after which the coordinator issued a lower epoch. A real outage ends that queue, so the simulated outage now lasts until all markers have arrived.

A run on 120 brokers then had none of those five reasons, but 20 epochs of a sixth. A peer's read of an idle copy had begun to need the session's own marker, which a claim
without producer state refused. Such an epoch is unused, so the partition is now fenced with it. Without that change, 9 of 20 seeds of its test fail. It has not run on a cluster.

## Not built

| Option | Reason |
|---|---|
| A longer timeout before a claim | It delays every takeover behind a frozen broker, and a slower broker exceeds any value |
| An epoch per partition | About 100 times as many transactional IDs |
