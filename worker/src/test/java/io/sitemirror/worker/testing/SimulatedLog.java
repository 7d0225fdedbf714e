package io.sitemirror.worker.testing;

import io.sitemirror.worker.feed.TestRecords;
import io.sitemirror.worker.kafka.LeaderEpochs;
import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.ProducerState;
import io.sitemirror.worker.kafka.fetch.RecordIterator;
import io.sitemirror.worker.kafka.produce.ProduceBatch;
import io.sitemirror.worker.runtime.Scheduler;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.errors.OutOfOrderSequenceException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/** One partition of a {@link SimulatedCluster}, with the broker's producer checks. Appends replicate immediately. */
public final class SimulatedLog {
    private static final int RETAINED_BATCH_COUNT = 5;

    /** What a partition can do. */
    public enum Health {
        WRITABLE,
        BELOW_MIN_ISR,
        LEADERLESS
    }

    private record Entry(LogBatch batch, int nextSequence, long timestamp) {}

    /** The log of a broker that has stopped. */
    public static final class Replica {
        private final List<Entry> entries;
        private final Map<Integer, Long> epochStarts;
        private final long endOffset;

        private Replica(SimulatedLog log) {
            entries = List.copyOf(log.entries);
            epochStarts = Map.copyOf(log.epochStarts);
            endOffset = log.endOffset;
        }
    }

    private static final class ProducerEntry {
        final ArrayDeque<Entry> recentBatches = new ArrayDeque<>();
        short epoch;
        long lastTimestamp;
        boolean hasMarker;
        long transactionStart = -1;
    }

    private final List<Entry> entries = new ArrayList<>();
    private final Map<Long, ProducerEntry> producers = new HashMap<>();
    private final List<Runnable> waiters = new ArrayList<>();
    private final TreeMap<Integer, Long> epochStarts = new TreeMap<>(Map.of(0, 0L));
    private final Scheduler clock;
    private final Uuid topicId;
    private Health health = Health.WRITABLE;
    private @Nullable KafkaException appendError;
    private int maxMessageBytes = Integer.MAX_VALUE;
    private LeaderEpochs.ElectionPolicy electionPolicy = LeaderEpochs.ElectionPolicy.SINGLE_REPLICA;
    private long startOffset;
    private long clockSkewMs;
    private long endOffset;
    private int truncationEpoch;
    private Predicate<ProducerIdentity> isNeverFenced = producer -> false;

    SimulatedLog(Scheduler clock, Uuid topicId) {
        this.clock = clock;
        this.topicId = topicId;
    }

    public Uuid getTopicId() {
        return topicId;
    }

    public long getStartOffset() {
        return startOffset;
    }

    public long getEndOffset() {
        return endOffset;
    }

    public int getLeaderEpoch() {
        return epochStarts.lastKey();
    }

    public LeaderEpochs.ElectionPolicy getElectionPolicy() {
        return electionPolicy;
    }

    /** Only changes what clients read. With {@code CLEAN_ONLY}, a test truncates only while the log has no leader. */
    public void setElectionPolicy(LeaderEpochs.ElectionPolicy policy) {
        electionPolicy = policy;
    }

    public Health getHealth() {
        return health;
    }

    public long getLastStableOffset() {
        long offset = endOffset;
        for (ProducerEntry producer : producers.values()) {
            if (producer.transactionStart >= 0) {
                offset = Math.min(offset, producer.transactionStart);
            }
        }
        return offset;
    }

    /** Returns up to {@code maxCount} retained batches that end at or after {@code offset}. */
    public List<LogBatch> getBatches(long offset, int maxCount) {
        if (offset >= endOffset) {
            return List.of();
        }
        int startIndex = findEntryIndex(offset);
        LogBatch[] batches = new LogBatch[Math.min(maxCount, entries.size() - startIndex)];
        Arrays.setAll(batches, index -> entries.get(startIndex + index).batch());
        return List.of(batches);
    }

    /** Returns the index of the first retained entry that ends at or after {@code offset}. */
    private int findEntryIndex(long offset) {
        int lowIndex = 0;
        for (int highIndex = entries.size(); lowIndex < highIndex; ) {
            int index = (lowIndex + highIndex) >>> 1;
            if (entries.get(index).batch().lastOffset() >= Math.max(offset, startOffset)) {
                highIndex = index;
            } else {
                lowIndex = index + 1;
            }
        }
        return lowIndex;
    }

    /** Returns the records that a {@code read_uncommitted} consumer gets, and those that retention has deleted. */
    public List<LogRecord> getRecordHistory() {
        return entries.stream()
                .flatMap(entry -> entry.batch().readRecords().stream())
                .toList();
    }

    /** Returns the offsets of the records and markers whose timestamps are at least {@code timestampMs}, as ListOffsets finds them. */
    Stream<Long> streamOffsetsSince(long timestampMs) {
        return entries.stream().flatMap(entry -> switch (entry.batch().kind()) {
            case COMMIT_MARKER, ABORT_MARKER ->
                Stream.of(entry.batch().baseOffset()).filter(offset -> entry.timestamp() + clockSkewMs >= timestampMs);
            default ->
                entry.batch().readRecords().stream()
                        .filter(record -> record.timestamp() >= timestampMs)
                        .map(LogRecord::offset);
        });
    }

    /** Sets how far the clock of the log's site is ahead of the simulation's. It applies to lookups of markers by timestamp. */
    public void setClockSkewMs(long skewMs) {
        clockSkewMs = skewMs;
    }

    /** Returns the largest timestamp up to {@code offset}. Retention deletes that offset no earlier than this entry. */
    public long getMaxTimestampUpTo(long offset) {
        return entries.stream()
                .filter(entry -> entry.batch().baseOffset() <= offset)
                .mapToLong(Entry::timestamp)
                .max()
                .orElse(-1);
    }

    /** Appends {@code records} without a producer ID, assigns their offsets, and returns the first. */
    public long appendRecords(List<LogRecord> records) {
        return addRecords(
                new ProducerIdentity("", -1, (short) -1), LogBatch.Kind.NON_TRANSACTIONAL, "none", -1, -1, records);
    }

    /** Appends {@code records} with the ID and epoch of {@code producer} but no check, and returns the first offset. */
    public long appendRecords(ProducerIdentity producer, List<LogRecord> records) {
        return appendRecords(producer, -1, records);
    }

    /** Also gives the batch {@code baseSequence}. */
    public long appendRecords(ProducerIdentity producer, int baseSequence, List<LogRecord> records) {
        return addRecords(producer, LogBatch.Kind.NON_TRANSACTIONAL, "none", baseSequence, -1, records);
    }

    /** Appends {@code records} in a transaction that {@link #appendMarker} ends, and returns the first offset. */
    public long appendTransactionalRecords(ProducerIdentity producer, List<LogRecord> records) {
        checkEpoch(producer);
        return addRecords(producer, LogBatch.Kind.TRANSACTIONAL, "none", -1, -1, records);
    }

    /** Appends a marker, unless the partition knows a newer epoch of {@code producer}. */
    public void appendMarker(ProducerIdentity producer, boolean commit) {
        if (!isFenced(producer)) {
            LogBatch.Kind kind = commit ? LogBatch.Kind.COMMIT_MARKER : LogBatch.Kind.ABORT_MARKER;
            addEntry(new Entry(createBatch(producer, -1, kind, "none", List.of()), -1, clock.getCurrentTimeMillis()));
        }
    }

    /** Handles a produce request: returns the base offset, or throws the broker's error. */
    public long appendBatch(ProduceBatch batch) {
        KafkaException error = appendError != null ? appendError : findWriteError();
        if (error != null) {
            throw error;
        }
        if (batch.encodeBytes().remaining() > maxMessageBytes) {
            throw new RecordTooLargeException("The batch exceeds " + maxMessageBytes + " bytes.");
        }
        if (!isNeverFenced.test(batch.producer())) {
            checkEpoch(batch.producer());
        }
        ProducerEntry state = producers.get(batch.producer().producerId());
        if (state != null && !isFenced(batch.producer())) {
            int expectedSequence = 0;
            if (state.epoch == batch.producer().epoch()) {
                for (Entry entry : state.recentBatches) {
                    if (entry.batch().baseSequence() == batch.baseSequence()
                            && entry.nextSequence() == batch.getNextSequence()) {
                        return entry.batch().baseOffset();
                    }
                    expectedSequence = entry.nextSequence();
                }
            }
            if (batch.baseSequence() != expectedSequence) {
                throw new OutOfOrderSequenceException("Expected sequence " + expectedSequence + ".");
            }
        }
        RecordBatch decoded = MemoryRecords.readableRecords(batch.encodeBytes()).firstBatch();
        List<LogRecord> records = new ArrayList<>();
        decoded.forEach(record ->
                records.add(new LogRecord(0, record.timestamp(), record.key(), record.value(), record.headers())));
        return addRecords(
                batch.producer(),
                LogBatch.Kind.NON_TRANSACTIONAL,
                decoded.compressionType().name,
                batch.baseSequence(),
                batch.getNextSequence(),
                records);
    }

    /** Changes the health. Losing or gaining the leader starts a leader epoch. */
    public void setHealth(Health newHealth) {
        if ((health == Health.LEADERLESS) != (newHealth == Health.LEADERLESS)) {
            electLeader();
        }
        health = newHealth;
        notifyWaiters();
    }

    /** Rejects produce requests, but not markers, with {@code error} until it is set to null. */
    public void setAppendError(@Nullable KafkaException error) {
        appendError = error;
    }

    /** Disables fencing for the selected producers, so that a test can show that it finds their duplicates. */
    public void acceptFencedBatchesOf(Predicate<ProducerIdentity> filter) {
        isNeverFenced = filter;
    }

    public void setMaxMessageBytes(int size) {
        maxMessageBytes = size;
    }

    /** Starts a leader epoch. */
    public void electLeader() {
        epochStarts.put(getLeaderEpoch() + 1, endOffset);
    }

    /** Advances the log start, as retention does. */
    public void deleteRecordsBefore(long offset) {
        startOffset = Math.max(startOffset, Math.min(offset, endOffset));
        notifyWaiters();
    }

    /** Forgets where the leader epochs below the log start ended, as a broker does when it deletes records. */
    public void deleteEpochsBeforeStart() {
        int firstEpoch = epochStarts.entrySet().stream()
                .filter(entry -> entry.getValue() <= startOffset)
                .mapToInt(Map.Entry::getKey)
                .max()
                .orElseThrow();
        epochStarts.headMap(firstEpoch).clear();
        epochStarts.put(firstEpoch, startOffset);
    }

    /** Loses the batches that end at or after {@code offset}, rebuilds producer state, and starts a leader epoch. */
    public void truncate(long offset) {
        int nextEpoch = getLeaderEpoch() + 1;
        entries.removeIf(
                entry -> entry.batch().lastOffset() >= offset && entry.batch().baseOffset() >= startOffset);
        endOffset =
                entries.isEmpty() ? 0 : entries.get(entries.size() - 1).batch().lastOffset() + 1;
        epochStarts.values().removeIf(start -> start >= endOffset);
        epochStarts.put(nextEpoch, endOffset);
        truncationEpoch = nextEpoch;
        producers.clear();
        entries.forEach(this::updateProducerState);
        notifyWaiters();
    }

    public Replica copyReplica() {
        return new Replica(this);
    }

    /** Replaces the log by {@code replica} in a new leader epoch, as an unclean election does. */
    public void electReplica(Replica replica) {
        int leaderEpoch = getLeaderEpoch();
        entries.clear();
        entries.addAll(replica.entries);
        epochStarts.clear();
        epochStarts.putAll(replica.epochStarts);
        endOffset = replica.endOffset;
        epochStarts.put(leaderEpoch, endOffset);
        truncate(endOffset);
    }

    /** Like {@link #truncate}, but reuses the leader epoch, as a cluster that is restored from a snapshot can. */
    public void restoreSnapshot(long offset) {
        int reusedEpoch = getLeaderEpoch();
        truncate(offset);
        epochStarts.remove(getLeaderEpoch());
        epochStarts.putIfAbsent(reusedEpoch, endOffset);
        truncationEpoch = reusedEpoch;
    }

    /** Like {@link #truncate}, but continues with {@code leaderEpoch}, which may be lower than the current one. */
    public void restoreSnapshot(long offset, int leaderEpoch) {
        truncate(offset);
        epochStarts.tailMap(leaderEpoch, true).clear();
        epochStarts.put(leaderEpoch, endOffset);
        truncationEpoch = leaderEpoch;
    }

    /** Removes the records that {@code isObsolete} selects, as compaction does. Their batches remain, possibly empty. */
    public void compact(Predicate<LogRecord> isObsolete) {
        entries.replaceAll(entry ->
                new Entry(filterRecords(entry.batch(), isObsolete.negate()), entry.nextSequence(), entry.timestamp()));
    }

    /** Keeps only markers and each key's last committed value below the last stable offset, and the last batch. */
    public void compactByKey() {
        long cleanableEnd = Math.min(getLastStableOffset(), endOffset - 1);
        Set<LogRecord> obsolete = Collections.newSetFromMap(new IdentityHashMap<>());
        Map<ByteBuffer, LogRecord> lastRecords = new HashMap<>();
        for (LogBatch batch : getBatches(0, Integer.MAX_VALUE)) {
            if (batch.lastOffset() < cleanableEnd) {
                obsolete.addAll(batch.readRecords());
                if (!isAborted(batch)) {
                    batch.readRecords().forEach(record -> lastRecords.put(record.key(), record));
                }
            }
        }
        lastRecords.values().stream().filter(record -> record.value() != null).forEach(obsolete::remove);
        compact(obsolete::contains);
        entries.removeIf(entry ->
                !entry.batch().isMarker() && entry.batch().readRecords().isEmpty());
    }

    /** Forgets {@code leaderEpoch}, as a new replica does if compaction has removed all of its batches. */
    public void removeLeaderEpoch(int leaderEpoch) {
        epochStarts.remove(leaderEpoch);
        entries.removeIf(entry -> entry.batch().leaderEpoch() == leaderEpoch);
    }

    /** Answers OffsetsForLeaderEpoch. */
    public LogPosition findEpochEnd(int leaderEpoch) {
        if (leaderEpoch == getLeaderEpoch()) {
            return new LogPosition(leaderEpoch, endOffset);
        }
        Map.Entry<Integer, Long> next = epochStarts.higherEntry(leaderEpoch);
        return next == null
                ? new LogPosition(-1, -1)
                : new LogPosition(
                        Objects.requireNonNullElse(epochStarts.floorKey(leaderEpoch), leaderEpoch), next.getValue());
    }

    static LogBatch filterRecords(LogBatch batch, Predicate<LogRecord> isRetained) {
        List<LogRecord> records =
                batch.readRecords().stream().filter(isRetained).toList();
        return new LogBatch(
                batch.baseOffset(),
                batch.lastOffset(),
                batch.leaderEpoch(),
                batch.producerId(),
                batch.producerEpoch(),
                batch.baseSequence(),
                batch.kind(),
                batch.codec(),
                batch.size(),
                batch.maxTimestamp(),
                () -> RecordIterator.of(records));
    }

    @Nullable
    KafkaException findWriteError() {
        return switch (health) {
            case WRITABLE -> null;
            case BELOW_MIN_ISR -> new NotEnoughReplicasException("The partition is below min.insync.replicas.");
            case LEADERLESS -> new NotLeaderOrFollowerException("The partition has no leader.");
        };
    }

    /** Fails a request that was sent in {@code leaderEpoch} if a truncation has ended that leader's connections. */
    SimulatedLog checkConnection(int leaderEpoch) {
        if (leaderEpoch < truncationEpoch) {
            throw new DisconnectException("The leader of epoch " + leaderEpoch + " has stopped.");
        }
        return this;
    }

    Map<Long, ProducerState> getProducerStates() {
        Map<Long, ProducerState> states = new HashMap<>();
        producers.forEach((producerId, state) -> states.put(
                producerId,
                new ProducerState(
                        state.epoch,
                        state.recentBatches.isEmpty()
                                ? 0
                                : state.recentBatches.getLast().nextSequence(),
                        state.transactionStart >= 0,
                        state.hasMarker,
                        state.lastTimestamp)));
        return states;
    }

    boolean isAborted(LogBatch batch) {
        if (batch.kind() != LogBatch.Kind.TRANSACTIONAL) {
            return false;
        }
        for (int index = findEntryIndex(batch.lastOffset()); index < entries.size(); index++) {
            LogBatch next = entries.get(index).batch();
            if (next.isMarker() && next.producerId() == batch.producerId()) {
                return next.kind() == LogBatch.Kind.ABORT_MARKER;
            }
        }
        return false;
    }

    void expireProducers(long expirationMs) {
        producers
                .values()
                .removeIf(state -> state.transactionStart < 0
                        && clock.getCurrentTimeMillis() - state.lastTimestamp >= expirationMs);
    }

    /** Runs {@code waiter} once, after the next change. */
    void awaitChange(Runnable waiter) {
        waiters.add(waiter);
    }

    void notifyWaiters() {
        waiters.forEach(clock::execute);
        waiters.clear();
    }

    boolean isFenced(ProducerIdentity producer) {
        ProducerEntry state = producers.get(producer.producerId());
        return state != null && state.epoch > producer.epoch();
    }

    private void checkEpoch(ProducerIdentity producer) {
        if (isFenced(producer)) {
            throw new InvalidProducerEpochException("Epoch " + producer.epoch() + " is fenced.");
        }
    }

    private long addRecords(
            ProducerIdentity producer,
            LogBatch.Kind kind,
            String codec,
            int baseSequence,
            int nextSequence,
            List<LogRecord> records) {
        List<LogRecord> stored = new ArrayList<>();
        long maxTimestamp = -1;
        for (LogRecord record : records) {
            stored.add(new LogRecord(
                    endOffset + stored.size(), record.timestamp(), record.key(), record.value(), record.headers()));
            maxTimestamp = Math.max(maxTimestamp, record.timestamp());
        }
        addEntry(new Entry(createBatch(producer, baseSequence, kind, codec, stored), nextSequence, maxTimestamp));
        return stored.get(0).offset();
    }

    private LogBatch createBatch(
            ProducerIdentity producer, int baseSequence, LogBatch.Kind kind, String codec, List<LogRecord> records) {
        int size = ProduceBatch.HEADER_SIZE;
        for (LogRecord record : records) {
            size += TestRecords.getEncodedSize(record.key(), record.value(), record.headers());
        }
        return new LogBatch(
                endOffset,
                endOffset + Math.max(0, records.size() - 1),
                getLeaderEpoch(),
                producer.producerId(),
                producer.epoch(),
                baseSequence,
                kind,
                codec,
                size,
                records.stream().mapToLong(LogRecord::timestamp).max().orElse(clock.getCurrentTimeMillis()),
                () -> RecordIterator.of(records));
    }

    private void addEntry(Entry entry) {
        entries.add(entry);
        endOffset = entry.batch().lastOffset() + 1;
        updateProducerState(entry);
        notifyWaiters();
    }

    private void updateProducerState(Entry entry) {
        LogBatch batch = entry.batch();
        if (batch.producerId() < 0) {
            return;
        }
        ProducerEntry state = producers.computeIfAbsent(batch.producerId(), id -> new ProducerEntry());
        if (state.epoch != batch.producerEpoch()) {
            state.epoch = batch.producerEpoch();
            state.recentBatches.clear();
        }
        state.lastTimestamp = entry.timestamp();
        if (batch.isMarker()) {
            state.hasMarker = true;
            state.transactionStart = -1;
        } else if (batch.kind() == LogBatch.Kind.NON_TRANSACTIONAL) {
            state.recentBatches.add(entry);
            if (state.recentBatches.size() > RETAINED_BATCH_COUNT) {
                state.recentBatches.remove();
            }
        } else if (state.transactionStart < 0) {
            state.transactionStart = batch.baseOffset();
        }
    }
}
