# After an out-of-range error, `endOffsets` and `seekToEnd` give the log start

Open. A fix exists for the Java client, but is not built. **Found by** an independent test that replayed bug reports of other projects.

**Symptom.** A Java consumer with `auto.offset.reset=none` gets `OffsetOutOfRangeException`. Until it fetches in range, `endOffsets` returns the log start, and `seekToEnd` repeats the retained records.

**Cause.** A consumer with `auto.offset.reset=latest` must continue at the log start, and the only request in which it can be told that is its lookup of `latest`.

**Why no answer to the lookup closes it.** A request does not name the reset policy, and Java's `seekToEnd` is the call that the policy makes. These two consumers send the same bytes:

| Consumer | After `OFFSET_OUT_OF_RANGE` | Correct answer to the last lookup |
|---|---|---|
| `none` | Its handler calls `endOffsets` and `seekToEnd`, and it polls. | The log end |
| `latest` | Its loop calls `endOffsets` to measure its lag, and the next `poll` resets it. | The log start |

The gateway gives the answer that repeats. None of these alternatives was built:

| Option | Why not |
|---|---|
| Serve the log start without an error | It needs no state, but a consumer with `none` would pass deleted records without its exception. |
| Answer as a broker does | A `latest` consumer skips all retained records. After a switch, a position can be below the new site's log start although nothing was deleted unread. |
| Replace only the first lookup | `endOffsets` takes it, and the reset skips. |
| Give the log end, and send a second error when the consumer fetches there | The handler runs again and gets the wrong answer then. A commit or a switch in between skips. |
| Count the lookups, or measure their delay | The `latest` consumer above matches any count and delay. |
| Signal a truncation (KIP-320) to position 0 | It needs leader epochs, which the gateway hides. KafkaJS and librdkafka 2.0.2 ignore it. |

**The claim that no fix exists was wrong.** It also held that a position has no leader epoch after `seek`. An independent model's review gave it one, from a mock broker with the records 50 to 99:

1. Answer the fetch of the deleted offset 10 with an empty batch at that offset, which has leader epoch 1.
2. Answer the next fetch with `NOT_LEADER_OR_FOLLOWER`, and name leader epoch 2 in the metadata.
3. Answer `OffsetForLeaderEpoch` with offset 0, and serve that offset from the log start.

| Consumer of kafka-clients 4.4.0, with either `group.protocol` | Result |
|---|---|
| `latest`, with `endOffsets` after every `poll` | All 50 records, and always the end 100 |
| `none`, with `endOffsets` and `seekToEnd` in its handler | `LogTruncationException`, which is an `OffsetOutOfRangeException`; the end 100; no record |

No lookup gets a false answer. The empty batch advances the position by one, so the exception names that offset, and a position directly before the log start needs another step.
Clients without KIP-320 would keep the present answer. Other Java releases, a switch between the steps and the effect of such epochs on other partitions were not tried.

**Extent.** One partition, until the consumer fetches in range or disconnects, and at most one other connection of its client ID.

**Test.** `DeletedPositionTest.endOffsetsAfterAnOutOfRangeErrorIsTheLogEnd`, which is expected to fail.
