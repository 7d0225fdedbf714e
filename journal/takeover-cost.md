# Takeover cost in a backlog

## Problem

In the full-load demo, a SIGKILL of one of Harbor's two workers raised the checkpoint age to 13.0 s (`6ff8d8b`). The late positions were
clamped ones, which wait for the successor's offset maps. There were two causes:

1. The successor read the last two batches of each partition, about 370 MB.
2. A fence takes about twelve round trips. Each response joined the sink's one task queue behind all delivered frames, up to 80 MiB
   after decoding, and the loop polled only after 256 tasks.

Wrong guess: that the reads explained it all. Handling fetch responses took 8% of the sink's thread, and frames 41%. The queueing delay is inferred
from that profile and the code; it was not timed.

## Options

| Option | Outcome |
|---|---|
| End each large append with a one-record batch | Not built. A batch is valid only with its predecessor, so it takes two, which triples a backlog's round trips. |
| Read first the tails whose progress was not stored | Not built: the same bytes, and the other partitions resume later |
| Parse only the last record | Not built: the broker still sends the whole batch |
| **Store the last record's producer, timestamp and checksum with the progress** (`e82ecad`) | The read starts after that record |
| Broker responses before all other tasks, in every event loop | Not built: an overloaded position thread would stop taking checkpoints |
| **One queued frame per connection, and a poll after 2 ms of tasks** (`614f3bb`) | Waiting frames also stay compressed |

The fetch at the stored tail carries the map's leader epoch, so the broker reports a log that has lost it. The search from the end
remains for that case, and for retention. This trusts the offset syncs no further than `MapRecovery` already did. The sink's
simulation stores none, 20% or 90% of the tails; 20,000 seeds passed.

## Measurements

Single runs on a shared, overloaded machine. The planned three alternating runs were not made.

| | Before | After |
|---|---|---|
| The stored tail by itself: longest stall after a SIGKILL, `bench takeover --single-origin --groups 0 --workers 2 --partitions 300 --record-size 1000000 --rate 30`, 7 vCPUs | 2.1 s, beside a build | 1.3 s |
| Both changes, among others: fetch responses' share of the successor's sink thread in the full-load demo | 8% over 20 s | 3% over 10 s |
| Maximum checkpoint age in those two demos | 13.0 s | **14.2 s** |

So these changes did not make the demo hold P5. In the second run the age passed 10 s at about the time of the kill, also for
positions in Harbor's own topics, which need no offset map. The machine had 1 to 3 idle vCPUs. `614f3bb` was not measured by itself.
The sink now logs how long each takeover took.

## Needless fences

One broker's failure on separate machines caused 120 fences of whole shards. Each cause has a simulated test.

| Count | Cause | Correction |
|---|---|---|
| 81 | A new leader's high watermark is below acknowledged records at first, which looked like a truncation | `ListOffsets` fails until it has caught up (KIP-207), so the scan asks it and reads again |
| 39 | A stalled partition dropped its pending batch with its queue, and then needed a new sequence | Up to 48 MiB of pending batches are kept without credit |

## Cold start

Metadata updates took 17% of a starting sink's thread with 6,000 copies, because each partition without a leader requests one.
`1337191` spaces them by 20 µs per partition. That gain was not measured.
