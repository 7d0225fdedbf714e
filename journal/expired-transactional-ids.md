# Expired transactional IDs, and other settings that a worker has not read

## Problem

With `transactional.id.expiration.ms` below the marker renewal interval of 6 hours, a pause of 12 s duplicated up to 247 records
(a0effeb). The successor got a new producer ID, and its marker fenced nobody. A `producer.id.expiration.ms` that was short and
unreadable had the same effect. `ExpirationTest` reproduces both.

## Options

| Option | Outcome |
|---|---|
| Read the setting and renew more often | Not enough. It can be unreadable, and all workers can be paused for longer. |
| `InitProducerId` with the former producer ID | Not built: an unknown transactional ID gets a new one |
| A rejected transactional batch, whose verification state makes the leader refuse later sequences | Not built. It is a side effect in `ProducerAppendInfo`, in one broker's memory. |
| A first batch with the former ID and a higher epoch | Not built. It is unconditional, so the former owner's batch can precede it. |
| Check the log's end before sending, and let the successor wait | Built. Alone, it misses a pause between the check and the socket write. |
| Continue the former producer ID forever | Not built. Every later takeover would wait. |
| **The check and the wait, one batch with the former ID's sequence, then the new ID** | Chosen |

One batch excludes only one producer ID, that of the last copied batch. A former owner that was about to use another ID is excluded
only by the wait. `Predecessors` follows the right to append through the markers. A marker does not show whether it is a primary or a
backfill ID's, so primary IDs now skip epoch 0.

The check costs no new kind of request: `OffsetsForLeaderEpoch` already returned the log's end. Its age fell from 8 s to 1 s. The 8 s were
justified by `broker.session.timeout.ms`, which was wrong even for the default, because a session can be nearly over at the last acknowledgement.
The cost of the additional queries was not measured.

## Renewals

Markers every 6 hours kept the ID and the fence alive, and kept a quiet copy's records for `segment.ms` longer. A transaction without
partitions renews the ID without a marker. The fence needs no renewal, because a former owner checks the log's end first.

A fixed interval of 5 minutes failed on real brokers with an expiration of 2 s: the new ID expired during the wait, so each session wrote
one batch per 10 s. The simulation had expired IDs only at random moments. A worker now renews four times per shortest expiry that it has seen.

## What the tests found

The simulation expires all idle IDs at random, pauses workers for up to 30 s, and adds foreign records.

| Finding | Correction |
|---|---|
| A claim's batch after a backfill batch counted as foreign once its producer's state had expired, and was copied again (1 of 15,000 seeds) | The scan searches backwards for that producer's marker |
| A claim whose ID expired between two of its markers waited forever (2 of 15,000) | The sessions that use it restart |
| A claim continued a reserved epoch after a power loss, and nothing replaced the producer ID (1 of 15,000) | A state above the session's epoch needs a fence |
| A session with a reserved epoch claimed and restarted until the epochs ran out (1 of 1,000) | It writes no records, so it does not claim |

Two tests renamed the transactional IDs to show that the simulation finds duplicates. That is now the same as an expiry, and
found none. They make the simulated broker accept fenced batches instead.

Just before f973c8f, seeds 0 to 14,999 passed in all three modes. On real brokers with an expiration of 2 s, `chaos` with 8 worker pauses found each of
88,676 copied records once, and the copies were current 16.3 s after the last pause.
