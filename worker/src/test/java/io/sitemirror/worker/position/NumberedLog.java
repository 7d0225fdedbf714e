package io.sitemirror.worker.position;

import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.testing.SimulatedLog;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;

/**
 * An origin partition or a copy. Each record's value is its index among the origin's committed records, so the oracles
 * compare offsets of different sites without origin headers or offset syncs.
 */
final class NumberedLog {
    private static final int ABORTED_INDEX = -1;
    private static final ProducerIdentity PRODUCER = new ProducerIdentity("producer", 1, (short) 0);

    /** Timestamps follow the slowest site's clock, because later ones make a stale leader epoch ambiguous. */
    private static final long MAX_CLOCK_SKEW_MS = Duration.ofHours(1).toMillis();

    /** A record, and the time at which this class first saw it. */
    record Entry(long offset, int leaderEpoch, long arrivalNanos) {}

    final TopicPartition partition;
    final SimulatedLog log;
    final long creationNanos;
    private final List<Entry> entries = new ArrayList<>();
    private final Scheduler clock;
    private long readOffset;

    NumberedLog(TopicPartition partition, SimulatedLog log, Scheduler clock) {
        this.partition = partition;
        this.log = log;
        this.clock = clock;
        creationNanos = clock.getNanoTime();
    }

    static boolean isAborted(LogRecord record) {
        return decodeIndex(record) == ABORTED_INDEX;
    }

    /** Appends a few records to an origin, sometimes followed by an aborted transaction, which copies omit. */
    void produceRecords(Random random) {
        int firstIndex = getEndIndex();
        log.appendRecords(IntStream.rangeClosed(firstIndex, firstIndex + random.nextInt(2))
                .mapToObj(this::createRecord)
                .toList());
        if (random.nextInt(6) == 0) {
            appendAbortedTransaction();
        }
    }

    void appendAbortedTransaction() {
        log.appendTransactionalRecords(PRODUCER, List.of(createRecord(ABORTED_INDEX)));
        log.appendMarker(PRODUCER, false);
    }

    /** Appends {@code count} records to an origin, each in its own batch. */
    void appendRecords(int count) {
        int firstIndex = getEndIndex();
        IntStream.range(firstIndex, firstIndex + count)
                .forEach(index -> log.appendRecords(List.of(createRecord(index))));
    }

    /** Appends one record that has {@code index} as its value. The methods that count records then no longer apply. */
    void appendRecord(int index) {
        log.appendRecords(List.of(createRecord(index)));
    }
    /** Returns the number of records that the log has received, and checks that each arrived once and in order. */
    int getEndIndex() {
        if (readOffset < log.getEndOffset()) {
            for (LogBatch batch : log.getBatches(readOffset, Integer.MAX_VALUE)) {
                for (LogRecord record : batch.readRecords()) {
                    if (decodeIndex(record) == entries.size()) {
                        entries.add(new Entry(record.offset(), batch.leaderEpoch(), clock.getNanoTime()));
                    } else if (!isAborted(record)) {
                        throw new AssertionError("%s has record %d at offset %d, expected record %d"
                                .formatted(partition, decodeIndex(record), record.offset(), entries.size()));
                    }
                }
            }
            readOffset = log.getEndOffset();
        }
        return entries.size();
    }

    /** Loses the records from {@code offset} on, whose offsets and leader epoch the next records reuse. */
    void restoreBackup(long offset) {
        log.restoreSnapshot(offset);
        entries.removeIf(entry -> entry.offset() >= offset);
        readOffset = Math.min(readOffset, offset);
    }

    /** Loses the records from {@code index} on. The next ones reuse their offsets, but not their indexes. */
    void truncateTail(int index, boolean reusesEpoch) {
        int endIndex = getEndIndex();
        readOffset = toOffset(index);
        if (reusesEpoch) {
            log.restoreSnapshot(readOffset);
        } else {
            log.truncate(readOffset);
        }
        Entry lastRetained = getEntry(index - 1);
        entries.subList(index, endIndex).replaceAll(lost -> lastRetained);
    }

    int getEndIndexAt(long timeNanos) {
        return countEntries(entry -> entry.arrivalNanos() <= timeNanos);
    }

    int getStartIndex() {
        return toIndex(log.getStartOffset());
    }

    /** Returns the index of the first record at or after {@code offset}. */
    int toIndex(long offset) {
        return offset == 0 ? 0 : countEntries(entry -> entry.offset() < offset);
    }

    /** Returns the lowest retained offset from which a consumer next receives the record {@code index}. */
    long toOffset(int index) {
        return Math.max(
                log.getStartOffset(), index == 0 ? 0 : getEntry(index - 1).offset() + 1);
    }

    Entry getEntry(int index) {
        return entries.get(index);
    }

    private int countEntries(Predicate<Entry> isInPrefix) {
        int count = getEndIndex();
        while (count > 0 && !isInPrefix.test(entries.get(count - 1))) {
            count--;
        }
        return count;
    }

    private LogRecord createRecord(int index) {
        return new LogRecord(
                0,
                clock.getCurrentTimeMillis() - MAX_CLOCK_SKEW_MS,
                null,
                ByteBuffer.allocate(Integer.BYTES).putInt(0, index),
                new Header[0]);
    }

    static int decodeIndex(LogRecord record) {
        return record.value().getInt(record.value().position());
    }
}
