# The history checker

## Problem

Every benchmark must check P1 to P7 on the machine that also runs the brokers and workers. A 45-minute run writes 120
million records, which are read five times each, and changes 50,000 positions per second. The checker must also judge
MirrorMaker 2, so it cannot use SiteMirror's header, status or internal topics.

## Decisions

Sizes of rejected options are calculated, not measured.

| Question | Rejected | Chosen |
|---|---|---|
| Is a copy unchanged? | A stored digest per record: 1 GB, and a search after each mismatch. | The payload carries partition, sequence and a CRC-32C of the whole record. The state is one cursor per reader and partition. |
| What does an offset mean? | The origin header: the replicator would be checked against its own claim. | A run-length map from offset to sequence, built by the checker's readers. Positions are compared as record counts, which covers all 18 cases alike. |
| Which gaps may compaction cause? | Tracking the latest record of every key. | Even sequences have unique keys and must survive. Positions count only those, so an error of one overwritten record is invisible. |
| When did a position arrive? | Tailing `__consumer_offsets`: not what a client sees. Full `OffsetFetch` sweeps: 0.9 s each, against a 2 s target. | Fetch a group 0.6 s after its commit and until it has arrived; fetch idle groups every 6 s. |
| How old is a clamped position? | Reading the replicator's checkpoint topic. | Age runs from the time the position could first have been higher. This also requires clamped positions to advance, but cannot see whether the unclamped value is durable. |
| Is a position past the end? | Comparing with the reader's offset: the reader lags, and the copy catches up meanwhile. | `ListOffsets` directly after any `OffsetFetch` that returns a position beyond the reader. |
| What do checkpoints cost on an encrypted link? | Subtracting runs with and without groups: 2 Mbit/s is lost in the noise of 60. | Groups fall 14 s behind, producers pause, and the link is measured while the groups catch up. |

## Evidence that it detects violations

Unit tests script each of the 19 kinds of violation. `demo --replicator mm2 --outage 8s` (one run, scale 0.02) reported
1,672 duplicate reads after the worker kill, 1,125 missing positions and 300 records skipped by stock consumers, while P1,
P3 and P7 held. That matches what MirrorMaker 2 does and does not promise.

## Late clamps and translation errors

The [30-minute run](scaling.md#the-30-minute-run) reported a `translation_error_max` of 96,996; its other seven shards had 11,055 to 39,038.
That field counted a correct clamp that was over 10 s old. The checker logs no example for it, so the 96,996 itself cannot be traced. Its
examples of P5 violations show the mechanism, at 2,050-2,061 s, when a broker at East was killed, and at 2,148-2,157 s, when one at Harbor
stalled. One position at East was "after 6825 records, but committed 19846", 10.9 s after the next record had arrived. That alone
counts as 13,021. The distance is large because the checker keeps only a position's 8 oldest and 24 newest pending commits, so it spans
most of the outage. No position skipped a record.

| Option | Outcome |
|---|---|
| Keep one field | A target of zero then repeats P5, and hides a wrong translation in any run with a broker failure. |
| Exempt every possible clamp | Less strict: an inexact translation of a commit made during an outage would pass. |
| **Two fields** | Each distance that counted before counts in one of them. A supposed clamp that never changes counts as an error too. |

The first version still reported up to 2,435 in a run whose positions stalled for 148 s. Arrival times expired after 40 s, and a scripted history
confirmed that an older clamp then counted as an error. The checker now keeps one arrival time per 5 s for the whole run, and names the position with the largest error.
A stall of over two minutes can still count, because commits are then evicted.

The lateness itself is the product's miss of P5, and is still reported as such.

## Failures and wrong guesses

- One consumer per site and isolation level was expected to be cheapest. With 9,000 partitions each, on a busy machine, they
  read 60,000 of 90,000 copies per second and reported a backlog of 4.2 million records that did not exist: it kept shrinking
  while the link was idle. `KafkaConsumer.poll` scans every assigned partition after each socket read. Readers now have 600 partitions.
- For the same reason, and because a broker scans a whole fetch session per request, lag percentiles come from a separate
  consumer of 50 partitions per flow.
- At 2% of the load the generator and checker used 1.0 core, mostly for producer wake-ups every 2 ms and for the lag
  consumers. Sending 15 records per wake-up and starting the lag consumers only when needed together gave 0.5 cores
  (one run each, with different replicators).
