# After an out-of-range error, `endOffsets` and `seekToEnd` give the log start

Open. A fix for Java 3.7 and newer was built, and undone. **Found by** an independent test that replayed bug reports of other projects.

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

**The claim that no fix exists was wrong.** An independent model's review showed with a mock broker that a truncation works, and that an empty batch gives a position the leader epoch which that needs.

**The attempt,** in `5ea51359` (`TruncationSignals`). A Java consumer's fetch of a deleted position is refused with a new leader epoch in the response (KIP-951), so metadata keeps hiding epochs. Its validation names the offset before the position.
A consumer with `none` throws `LogTruncationException`. Any other fetches at that offset, and gets an empty batch that ends at the log start. No lookup gets a false answer, and a change of the gateway or site between the steps skips nothing.

| Rejected | Reason |
|---|---|
| Truncate to position 0 | An automatic commit or a switch in between would repeat the whole partition. |
| Always give the epoch by an empty batch, as the review did | It advances the position. A consumer that stays at its exception would pass one record after a failback. Batches and deleted commits got epoch 0, so this remained only after a `seek`. |
| Advance to a marked position that encodes the deleted one | Handlers compare the exception's offset with the bounds, and an older gateway would wait there. |
| Tie a signal to one instance of the log | The first build did. A cached batch can begin below the log start, the broker's refusal replaces that instance, and real consumers looped without end. |

With the records 50 to 99 and position 10, kafka-clients 3.7.2, 3.9.1, 4.2.2 and 4.4.0 ran each policy, after a `seek` and from a commit, and 4.x with both group protocols. Each called `endOffsets` after every `poll`.
All 36 always got the end 100. `latest` and `earliest` received 50 records, and `none` one exception and no record after `seekToEnd`.

**Why it was undone.** `GatewayDifferentialIT` failed in 2 of 6 seeds. Java validates a position in `position()` as well as in `poll`, so the exception came from a call that a broker never fails for deleted records.
A program with `none` that handles the exception only around `poll` ends there, and would again after its restart. The gateway cannot choose the call, because the client reads the response in whichever runs.
By the client's source, `position()` in the handler would also block until `request.timeout.ms`. And after a `seek`, a consumer that ignored the exception would pass one record at a site that retains it.
A crash and a skip are worse than the repeats. Every other response that separates `none` from a policy throws in the same calls.

**Extent.** One partition, until the consumer fetches in range or disconnects, and at most one other connection of its client ID.

**Test.** `DeletedPositionTest.endOffsetsAfterAnOutOfRangeErrorIsTheLogEnd`, which is expected to fail.
