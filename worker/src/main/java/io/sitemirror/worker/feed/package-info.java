/**
 * The wire format of the data lane, and its target end. {@link io.sitemirror.worker.feed.LinkFeed} is confined to the
 * sink's scheduler; an encoder or decoder is confined to the thread of its connection.
 *
 * <p>The target subscribes to a partition from a topic ID, leader epoch and offset, and the origin pushes records as
 * far as the target's credit allows. A heartbeat gives the time, on the target's clock, at which the origin had sent
 * everything readable. Network delay can therefore only overstate the lag, and clocks need no synchronization.
 *
 * <p>Wire format, version 1. The target sends {@code FeedRequest} messages of {@code feed.proto}. The origin sends
 * frames, and the decoded frames up to one without the {@code more} bit form a payload:
 *
 * <pre>{@code
 * frame    = more:1 bit, split frame of 023d4171:2 bits, columns:1 bit, encoding:4 bits,
 *            decoded size:24 bits (at most 128 KiB), data
 * encoding = 0 raw | 1 starts a zstd stream (window at most 8 MiB) | 2 continues it
 *
 * payload  = (event | block)*
 * event    = 0, size, FeedEvent
 * block    = stream ID, start offset, ±start epoch, codec, (2 ±epoch | 3 skipped offsets | record)*, end
 * end      = 0 (at the end of the log) | 1 offsets remaining
 * record   = 4 + 2 × key size code + has headers, ±timestamp, ±value size code, key, value, [count, header*]
 * header   = key size, key, value size code, value
 * }</pre>
 *
 * <ul>
 *   <li>With {@code columns} on its last frame, a payload has the format of {@code ColumnFormat}. An origin sends that
 *       only after a request with {@code accepts_columns}. Split frames are only decoded.
 *   <li>A size code is 0 for null, and otherwise the size plus 1. {@code codec} is Kafka's compression type ID.
 *   <li>A record's timestamp and value size code are differences from the connection's previous record.
 *   <li>An integer is in base 32, least significant digit first. Each byte is ASCII {@code 0} plus the digit, plus 32
 *       if more follow. ± marks ZigZag encoding.
 *   <li>Skipped offsets are markers, aborted records and compaction gaps. A block may consist of nothing else.
 * </ul>
 *
 * <p>The target closes the connection on a malformed frame, and on a block that does not start at its stream's
 * position.
 */
package io.sitemirror.worker.feed;
