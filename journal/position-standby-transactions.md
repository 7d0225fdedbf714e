# Opening slow position transactions in advance

## Problem

With one slow broker, a checkpoint's age was about eight of its replicated writes (R), and often far more. In a small reproduction, East has three brokers and three workers, and 240 groups commit every 5 s.
One broker runs for 50 ms after each pause of 1 s. A stock commit then takes 0.8 s, and release 35f0e04a reached 18 to 23 s. On 27 brokers, transactions were abandoned as stalled on one ID after another.

A transaction has six writes in a row, and a position waits for the running transaction and for its own. Four mechanisms also added work on the broker that was already late:

| Mechanism | Evidence |
|---|---|
| The stall timeout returned to 0.4 s after every completed transaction. A stall wrote a claim, initialized an ID and repeated all commits. | 76 claims for 34 transactions |
| Kafka applies a transaction's timeout, here 1.5 s, to each write of its coordinator. A slower write fails and is repeated. | [Its own entry](bugs/transaction-timeout-fails-coordinator-writes.md) |
| A batch of the stored state was never confirmed if it took over 2 s. | [Its own entry](bugs/slow-state-batch-never-confirmed.md) |
| Sending stopped after 1 s, whatever a request took. A position lost its rank among the unsent ones during a lookup. | Positions were pending for 98 s after a site's return on 27 brokers. That this rank was the cause is inferred. |

## Design

Nothing changes while transactions take under 1 s, except for the timeout and for two spare IDs that are initialized 5 s after a takeover. For 10 s after a slower transaction or a stall:

- Three IDs take turns. One runs, one opens the next transaction, and one completes the previous one.
- The next transaction is opened with `AddOffsetsToTxn` and a commit of a group without meaning. The broker verifies that commit, so all translations can follow in one round. Commits, decision and marker remain: 3 R, or 2 R if the IDs avoid the slow broker.
- If `AddOffsetsToTxn` takes over 0.75 s, the transaction is opened in the same way, and its offsets are planned again. It keeps its permit.
- A step has stalled after three times the shard's slowest step of the last 15 to 30 s, and at most 6 s. Abandoned steps count once they complete, and a change of replicas discards all.
- Sending lasts for up to four rounds. The positions that have missed the most transactions come first.
- If the coordinator's write takes over 0.4 s, the unclamped values are stored during the decision and the marker instead of before.

The conditional commit is unchanged: a transaction reads its own offsets before it decides. Release 35f0e04a takes the new group for an excluded one, and aborts its open transaction like any other. That is from reading; no mixed site was run.

## Measurements

`SlowBrokerTest`, with 270 groups in the slow shard. R changes every second by up to 50%. The ages are maxima of 90 s, in seconds, from one seed each.

| Brokers, R, load | Before | After | After, without the first 30 s |
|---|---|---|---|
| 40, 0.7 s, backlog | 8.2 | 7.3 | 4.8 |
| 40, 1 s, commits every 5 s | 7.9 | 5.7 | 5.4 |
| 40, 1.4 s, backlog | 10.1 | 8.8 | 7.1 |
| 9, 1 s, commits every 5 s | 10.8 | 6.2 | 5.9 |
| 9, 1.4 s, commits every 5 s | 17.0 | **10.1** | 7.6 |
| 3, 1 s, commits every 5 s | 12.5 | 7.8 | 7.8 |
| 3, 1 s, backlog | 17.4 | 8.8 | 8.6 |

Real processes on 7 vCPUs, one run per row. **The host withheld a varying share of the CPU**, which the paused broker feels most, so compare rows only by the stock commit's latency.
With 150 ms, Harbor's processes were stopped.

| Build | Broker runs for | Groups | Stock commit, median / maximum | Maximum age | Committed / aborted / claims |
|---|---|---|---|---|---|
| 008ca2e8 | 50 ms | 240 | 1.8 / 6.1 | 54.3 | 23 / 11 / 76 |
| Rotation and stall timeout; 1.5 s outside a rotation | 50 ms | 240 | 1.8 / 5.1 | 47.8 | 48 / 30 / 67 |
| A timeout of 6 s, and 12 s in a rotation (71160166) | 50 ms | 240 | 1.8 / 9.2 | 28.2 | 89 / 10 / 12 |
| 24 s in a rotation, and the state batches (20434133) | 50 ms | 240 | 0.8 / 2.9 | 13.8 | 32 / 0 / 3, in the 4 late shards |
| 3e792ef5, alternating | 50 ms | 240 | 1.8 / 6.1 | 32.6 | 105 / 13 / 25 |
| 35f0e04a, alternating | 50 ms | 240 | 0.8 / 3.9 | 22.8 | 97 / 5 / 52 |
| 3e792ef5, alternating | 50 ms | 240 | 0.8 / 3.9 | 12.6 | 34 / 0 / 1, in the 3 late shards |
| 35f0e04a, alternating | 50 ms | 240 | 0.8 / 2.8 | 12.4 | 79 / 1 / 29, in the 7 late shards |
| 3e792ef5, alternating | 50 ms | 240 | 0.8 / 2.9 | 12.3 | 27 / 0 / 0, in the 2 late shards |
| 35f0e04a, alternating | 50 ms | 240 | 0.8 / 2.8 | 13.7 | 12 / 1 / 3, in the 1 late shards |
| Shortly before 71160166 | 150 ms | 240 | 1.0 / 3.3 | 11.4, later 6 | 46 / 0 / 7, in the 4 late shards |
| 20434133 | 150 ms | 1,200 | 0.9 / 2.1 | 6.9 | 239 / 0 / 4 |
| Shortly before 71160166, with the slow broker at the source | 150 ms | 240 | | 2.2 | 862 / 0 / 0 |

The rotation, the stall timeout and the order were measured only together. The alternating runs differ more by the host than by the build, so they establish fewer claims, but no lower maximum age.
Whether the additional concurrent requests contributed to the slow stock commits of the first one was not examined.

## Unseen simulation seeds

These changes and those to conversions altered the random draws of every seed, so only the frequencies can be compared. "After" is b9e2e492 for the first 3,000 seeds from 7,000,000, and 30ec5f54 for all others.
Each cell counts the seeds that violate an oracle, on 008ca2e8 and after. The last two columns come from a temporary change that selects only one kind of short episode.

| Oracle | 8,000 position seeds | 6,000 history seeds | 2,000 with one `RETURNING_CONSUMER`, from 7,010,000 | 3,000 with `REWIND`, from 7,020,000 |
|---|---|---|---|---|
| Any | 30 / 22 | 4 / 2 | 11 / 14 | 13 / 9 |
| `NO_SKIP` | 0 / 0 | 3 / 2 | 0 / 0 | 0 / 0 |
| `FAILOVER_SUCCESS` | 0 / 1 | 2 / 1 | 0 / 0 | 0 / 1 |
| `REWIND_KEPT` | 2 / 2 | 2 / 1 | 0 / 0 | 2 / 2 |
| `BOUNDED_REPEATS` | 10 / 8 | 1 / 0 | 8 / 12 | 0 / 1 |
| `REPORTED_AGE` | 15 / 8 | | 7 / 12 | 1 / 1 |
| `STATE_ISOLATION` | 13 / 10 | | 3 / 2 | 10 / 6 |
| `BROKER_ISOLATION` | 0 / 1 | | 0 / 0 | 0 / 0 |
| `REPORTED_STATE` | 2 / 0 | | 0 / 0 | 0 / 0 |
| `FALSE_REWIND_REPORTED` | 2 / 0 | | 0 / 1 | 0 / 0 |

No kind is clearly more frequent. The later builds' skips, lost rewinds and false successes were traced:

| Seed | History | On 008ca2e8 |
|---|---|---|
| History 180 | [A log starts at the offset of a lost tail's last record](bugs/raised-start-after-restored-origin.md). Fixed. | A scripted case skips the same records. |
| History 7002622 | [A start at a restored origin's raised log start](bugs/raised-start-after-restored-origin.md). Fixed later. | A scripted case skips the same records. |
| History 7004938 | A restored origin is recreated before a copy has found its lost tail. That copy passes the tail. [Fixed later](bugs/recreation-hides-restore.md). | Seed 7001462 has the same history and skip. |
| 7006714 | A reset is above its own site's offset, and one record below another site's commit of 0.3 s before. The further commit wins, and `failover` succeeds. No unprocessed record is passed. | **Unknown.** A scripted case keeps the reset on both builds. |
| 7020899, with `REWIND` | A second reset at Harbor, 0.5 s after the group has started below it at East, is lost during faults. East's run continues, and `failover` succeeds. | **Unknown.** A scripted case keeps the reset on both builds. |
| 7000096 | A rewind's export waits for a broker's failover, and is applied 0.5 s after the oracle's limit. | Not compared |
| 7021571, with `REWIND` | A site gets an earlier and lower reset 2 s after the oracle's limit. | Not compared |

The other two skips of 008ca2e8, history seeds 7000570 and 7003446, also follow a restore. Nothing is known to have fixed them, and those seeds have other histories since.
The two lost resets were [traced later](bugs/ambiguous-histories.md).
Seeds 1542, 1689, 2318, 2417, 2469 and 3976 fail at b9e2e492, with repeats or delays only. They were not traced.

## What remains

- **The reproduction still misses 10 s.** Presumably in the shards that the paused broker leads, each request to it can take a pause of its own: the commits, the read of the offsets, the marker and the read of the marker. Their median cycle was 5.3 s, and an age is two cycles.
- Two writes per position cannot be reached: a conditional commit has three in a row if every partition has a replica on the slow broker.
- The first transaction on a broker that has just become slow has up to five writes, on an ID that shares its brokers. With R = 1.4 s on 9 brokers, that gave 10.1 s.
- **Connections limit a broker that leads many offsets partitions.** A request names one group, and a connection carries one request. A worker has 320 for them.
  With 1,890 groups per worker on such a broker, the [simulated age](bugs/permit-queue-starves-shards.md) is 10 to 21 s at R = 1 s and 18 to 22 s at R = 1.6 s, after 30 s for the first import. With 850 connections and an earlier admission rule, it was 9 to 16 s at R = 1.6 s. That exceeds the documented 480 connections per broker, so it was not adopted.

## Cost

If all workers die during a translation, its groups cannot fetch their offsets for up to 16 s instead of 11.5 s, and for up to 34 s in a rotation. Before, only transactions that had been open for 9 s got that timeout.
A shard uses three transactional IDs and two groups. A transaction in a rotation has one more commit. A broker that fails while another is slow is detected after up to 6 s.

## Failed attempts and wrong guesses

- **Keeping 1.5 s until a slow step is seen.** The transaction that meets the slow broker first then held its groups' offsets for 18 s.
- **Abandoning a transaction after a slow `AddOffsetsToTxn`** cost an abort, a claim and an epoch. Continuing it costs nothing.
- **A timeout of 12 s in a rotation.** At R = 3 s, six transactions expired, and each ID needed a new epoch for a longer timeout.
- **Selecting the IDs again when a rotation starts** replaced the spare ones by IDs on the slow broker: 9.7 instead of 8.3 s.
- **Learning from every step below 6 s.** One that began near the end of a failover then hid the next broker's failure (seed 3330).

## Not built

| Option | Reason |
|---|---|
| Overlapping the offsets of two transactions | A group that commits often would never have stable offsets |
| Opening a transaction with a commit of the control group | Older workers take it for a claim |
| Sending all commits before the verification | Each replaces the queued one, and the retries load the slow broker |
| Separate transactions for the groups of fast brokers | All groups of a shard have one offsets partition already |
