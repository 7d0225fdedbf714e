# The interceptor repeated the backlog for a running `assign()` consumer

**Found by** an independent test of clients: 200 to 400 of 400 records repeated in 3 of 3 moves.

**Cause.** A consumer that commits `nextOffsets()` never commits a partition without records, so workers cannot see it there. When the link returned, they committed the exact
translation and deleted the clamped position before the consumer had fetched the backlog. The filter then found no position, or took the consumer's start for a seek.
Even if it began to drop, the consumer's first commit was below the translation, which is a rewind and deletes the position.

**Fix.** `PositionLookup` keeps a position that was deleted since the consumer's creation. With it, the filter drops only the records below the workers' current commit, which a restart
would pass too; so a rewind at another site still ends the dropping. A start is also accepted between the two writes of a translation, and after an aborted one.
While the consumer is behind the translation, the interceptor omits the partition from `nextOffsets()`.

| Rejected on paper | Reason |
|---|---|
| Workers keep a clamped offset while the group commits any partition | An idle consumer commits none. Without a timeout, a restart without the interceptor would repeat the backlog. |
| Omit `nextOffsets()` whenever an `assign()` consumer drops | It would stay invisible for the whole backlog, and overwrite a rewind that is translated in that time. |

**Tests.** `ProcessedRecordFilterTest.dropsUpToATranslationThatOvertookAnIdleConsumer` and the four after it; `PositionLookupTest`. The finder's script repeats 0 of 400 records in 3 of 3 moves.

**Cost.** One or two offset requests per poll and partition while the consumer is behind. A translation that lands between a poll and the consumer's first commit in that partition
still makes the commit a rewind; that is a [known limit](../../docs/known-issues.md).
