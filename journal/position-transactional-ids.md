# Translating while a transaction is incomplete

## Problem

A position shard ends a transaction every 0.6 s. If a broker freezes while a marker is in flight to it, the shard's transactional ID is unusable for the
brokers' `request.timeout.ms`, 21 s beyond the failover. `chaos` showed that once in about 30 broker pauses. A marker that the coordinator
[drops](incomplete-transactions.md) blocks the shard until a restart. Both violate P5.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| Recommend a shorter `request.timeout.ms` | The default stays wrong, and a dropped marker still blocks |
| The sink's claims | They rest on sequence numbers, which `TxnOffsetCommit` lacks |
| A second ID that only the running owner may use | A failover usually reloads the shard, and a new owner would be blocked |
| Two IDs, and each transaction checks the other's epoch | Safe, but every transaction then depends on two coordinators |
| Two IDs, and a session that may have been blocked for 1 s never continues | Safety would depend on clocks |
| **Two IDs, and the state append is a compare-and-swap** | No further request per transaction |

## Why two IDs are safe

Every transaction that commits appends a progress record to the state partition, and every fence writes a marker there. A session counts its own records and
markers, and fails before `EndTxn` if an append is acknowledged at another offset. So a session commits nothing that it appends after another's fence.
A marker that the coordinator repeats after a failover looks the same, and costs one reload.

A transaction that was open at the new owner's marker is awaited. A `read_committed` fetch cannot pass one whose marker is missing, so the loader reads uncommitted
and takes the outcome from `DescribeTransactions`. The described transaction is the open one if the request followed the owner's marker, and the log was read to its end after the response.

## Mistakes found by reasoning

- The first version used any earlier description. A former owner could have begun another transaction since.
- With one ID, a marker that Kafka 4.4 skips for a leaderless partition is made up by the next transaction. With two, the abandoned ID's records would stay open forever, and block
  consumers. A session therefore looks for open transactions of the other ID, and swaps to end them. For that, the fence now includes the partition of the clamped positions.
- A fixed timeout would swap forever on a cluster whose markers are all slower. It doubles.

## Cost

A load sends one more `InitProducerId` and three more `DescribeProducers` lookups, none of which it waits for.

## Review

The tail took only its own and the last stored producer ID for a translator. If a power loss removed the alternate ID's state records but
kept its commits, they counted as an application's, and replaced a newer position at all sites (200 instead of 230 in `MissingMarkerTest`).
The progress record now has both producer IDs. At commit da2ab54, seeds 0 to 19,999 of `PositionSimulationTest` pass.

`IncompleteTransactionIT` lowers `max.message.bytes` of the state topic below a marker's size. The coordinator's handler throws on that answer, as it does on
`UNKNOWN_SERVER_ERROR`. New workers translate in both directions past the open record, and a broker restart completes the transaction.

Not solved: a deposed coordinator that has not noticed it can describe an earlier transaction of the same epoch. If the open one then aborts, the
new owner believes that its offsets were committed, until they change or are refreshed.
