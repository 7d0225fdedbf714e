package io.sitemirror.worker.position.store;

import com.google.protobuf.ByteString;
import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.produce.ProduceBatch;
import io.sitemirror.worker.position.session.ShardSession;
import io.sitemirror.worker.position.session.WriteDelay;
import io.sitemirror.worker.runtime.Backoff;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.OutOfOrderSequenceException;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * A compacted partition with one writer, which needs no transaction coordinator.
 *
 * <p>A batch is valid only at the offset that its {@link WriterHeader} expects, so an owner that has missed another's
 * batch writes nothing valid. The owner rewrites the keys of an invalid batch. In addition, each owner uses a higher
 * producer epoch, so that the broker rejects a former owner's batches, and readers that ignore the header see none.
 */
final class FencedPartition {
    /** Kafka allocates producer IDs upwards from 0. These count downwards, by one whenever the epochs are used up. */
    private static final long FIRST_PRODUCER_ID = Long.MAX_VALUE - 1;

    private static final long MIN_PRODUCER_ID = FIRST_PRODUCER_ID - Integer.MAX_VALUE;
    private static final int MAX_BATCH_SIZE = 512 << 10;
    private static final int RECORD_OVERHEAD = 48;

    /** A map entry and two byte strings. */
    private static final int VALUE_HEAP_OVERHEAD = 130;

    /** An acknowledged batch can be lost in a truncation before it is read. */
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);

    /**
     * What the partition held when it was claimed. Only legacy workers write in transactions.
     *
     * @param lastTransactionOffset the first offset of the last committed transaction, or -1
     */
    record Content(
            Map<ByteString, ByteString> values,
            long endOffset,
            long lastTransactionOffset,
            Set<Long> transactionalProducerIds) {}

    private sealed interface Phase {}

    /** Reads the partition, and appends a tombstone of the claim key at its end. */
    private record Claiming(CommittedRecords records, Consumer<Content> onClaimed) implements Phase {}

    /** {@code values} includes the changes that are not durable yet. */
    private record Owning(Map<ByteString, ByteString> values) implements Phase {}

    /** {@code endRevision} was current when the batch was built, and {@code changeCount} keys had changes. */
    private record Attempt(WriterHeader header, Map<ByteString, Long> revisions, long endRevision, int changeCount) {}

    /** The keys to write with the revision of their last change, in ascending order of revisions. */
    private final Map<ByteString, Long> changedKeys = new LinkedHashMap<>();

    private final Backoff backoff = new Backoff(Duration.ofMillis(20), Duration.ofMillis(500));
    private final ShardSession session;
    private final TopicPartition partition;
    private final Runnable onStored;
    private Phase phase;
    private @Nullable Attempt attempt;

    /** The first attempt at {@link #readOffset} that the leader has appended. It can be read after later ones were sent. */
    private @Nullable Attempt appendedAttempt;

    private @Nullable KafkaException failure;

    /** Counts the partition's owners, and determines the producer ID and epoch. */
    private long ownerIndex;

    private int nextSequence;
    private int attemptCount;
    private long revision;
    private int leaderEpoch = -1;
    private long durableRevision;
    private long readOffset;
    private long progressNanos;
    private long ownedBytes;
    private boolean producersKnown;
    private boolean caughtUp;

    /** {@code claimKey} never has a value. {@code onStored} runs after each batch that has become durable. */
    FencedPartition(
            ShardSession session,
            TopicPartition partition,
            ByteString claimKey,
            Consumer<Content> onClaimed,
            Runnable onStored) {
        this.onStored = onStored;
        this.session = session;
        this.partition = partition;
        phase = new Claiming(new CommittedRecords(), onClaimed);
        queueKey(claimKey);
    }

    void acquireClaim() {
        session.openCursor(partition, 0, this::applyChunk);
        // Compaction can remove all batches of a producer epoch that the broker still knows.
        session.findProducerStates(partition, states -> {
            states.forEach((producerId, state) -> supersedeOwner(toOwnerIndex(producerId, state.epoch())));
            producersKnown = true;
            sendChanges();
        });
    }

    boolean isClaimed() {
        return phase instanceof Owning;
    }

    /** Returns the heap use of the values that have been read or put. */
    long getSizeBytes() {
        return phase instanceof Claiming claiming ? claiming.records().getSizeBytes() : ownedBytes;
    }

    static long estimateBytes(ByteString key, @Nullable ByteString value) {
        return value == null ? 0 : VALUE_HEAP_OVERHEAD + key.size() + value.size();
    }

    /** Returns the latest value, which may not be durable yet. The partition must be claimed. */
    @Nullable
    ByteString findValue(ByteString key) {
        return ((Owning) phase).values().get(key);
    }

    /** Sets a value, or deletes it if {@code value} is null. The partition must be claimed. */
    void putValue(ByteString key, @Nullable ByteString value) {
        Map<ByteString, ByteString> values = ((Owning) phase).values();
        ByteString previous = value == null ? values.remove(key) : values.put(key, value);
        if (!Objects.equals(value, previous)) {
            ownedBytes += estimateBytes(key, value) - estimateBytes(key, previous);
            queueKey(key);
            changedKeys.remove(key);
            changedKeys.put(key, ++revision);
        }
    }

    /** Deletes the keys that {@code filter} selects. The partition must be claimed. */
    void deleteKeys(Predicate<ByteString> filter) {
        ((Owning) phase).values().keySet().stream().filter(filter).toList().forEach(key -> putValue(key, null));
    }

    /** Returns a number that increases with each change. */
    long getRevision() {
        return revision;
    }

    /** Returns whether the partition is claimed, and all changes are durable. */
    boolean isDurable() {
        return changedKeys.isEmpty();
    }

    /** Returns whether the changes up to {@code maxRevision} are durable, or replaced by later ones that are. */
    boolean isDurable(long maxRevision) {
        return maxRevision <= durableRevision;
    }

    /** Returns why and since when changes are waiting, or null if none are. */
    @Nullable
    WriteDelay findDelay() {
        return isDurable() ? null : new WriteDelay(partition, progressNanos, failure);
    }

    /** Returns the leader epoch of this owner's last durable batch, or -1. */
    int getLeaderEpoch() {
        return leaderEpoch;
    }

    /** Appends the changes in their order, one batch at a time, until all are durable. */
    void sendChanges() {
        if (attempt != null || isDurable() || !caughtUp || !producersKnown) {
            return;
        }
        Attempt next = new Attempt(
                new WriterHeader(session.getOwnerId(), attemptCount++, readOffset),
                new LinkedHashMap<>(),
                revision,
                changedKeys.size());
        attempt = next;
        ProduceBatch batch = buildBatch(next);
        Runnable retry = () -> {
            if (attempt != null && attempt.header().equals(next.header())) {
                attempt = null;
                sendChanges();
            }
        };
        session.getContext()
                .writer()
                .appendBatch(
                        partition,
                        batch,
                        session.guardTask(() -> {
                            if (appendedAttempt == null && next.header().expectedOffset() == readOffset) {
                                appendedAttempt = next;
                            }
                            session.scheduleTask(READ_TIMEOUT, retry);
                        }),
                        session.guardCallback(error -> {
                            // The leader then still has the appended batch, and waits for a follower.
                            boolean replicating =
                                    appendedAttempt != null && error instanceof OutOfOrderSequenceException;
                            failure = replicating ? null : error;
                            session.scheduleTask(replicating ? READ_TIMEOUT : backoff.nextDelay(), retry);
                        }));
    }

    private void queueKey(ByteString key) {
        if (isDurable()) {
            progressNanos = session.getNanoTime();
        }
        changedKeys.putIfAbsent(key, ++revision);
    }

    /** All attempts since the last own batch that was read have one sequence, so the broker appends only one. */
    private ProduceBatch buildBatch(Attempt next) {
        ProducerIdentity producer = new ProducerIdentity(
                "", FIRST_PRODUCER_ID - ownerIndex / Short.MAX_VALUE, (short) (ownerIndex % Short.MAX_VALUE));
        ProduceBatch.Builder batch = new ProduceBatch.Builder(producer, nextSequence, "none", 4 << 10);
        Header[] headers = {next.header().encodeHeader()};
        long timestampMs = session.getContext().scheduler().getCurrentTimeMillis();
        int size = 0;
        for (Map.Entry<ByteString, Long> change : changedKeys.entrySet()) {
            ByteString key = change.getKey();
            ByteString value = phase instanceof Owning owning ? owning.values().get(key) : null;
            batch.addRecord(
                    timestampMs,
                    ByteBuffer.wrap(key.toByteArray()),
                    value == null ? null : ByteBuffer.wrap(value.toByteArray()),
                    headers);
            next.revisions().put(key, change.getValue());
            size += RECORD_OVERHEAD + key.size() + (value == null ? 0 : value.size());
            if (size >= MAX_BATCH_SIZE) {
                break;
            }
        }
        return batch.build();
    }

    private void applyChunk(LogChunk chunk) {
        caughtUp = false;
        for (LogBatch batch : chunk.batches()) {
            applyBatch(batch);
            if (session.isClosed()) {
                return;
            }
        }
        readOffset = chunk.nextPosition().offset();
        caughtUp = readOffset >= chunk.highWatermark();
        if (attempt != null && attempt.header().expectedOffset() < readOffset) {
            attempt = null;
        }
        if (appendedAttempt != null && appendedAttempt.header().expectedOffset() < readOffset) {
            appendedAttempt = null;
        }
        sendChanges();
    }

    private void applyBatch(LogBatch batch) {
        WriterHeader header = WriterHeader.find(batch);
        boolean own = header != null && header.ownerId() == session.getOwnerId();
        boolean valid = header != null && header.expectedOffset() == batch.baseOffset();
        long batchOwnerIndex = toOwnerIndex(batch.producerId(), batch.producerEpoch());
        if (batchOwnerIndex == ownerIndex) {
            nextSequence =
                    (int) (batch.baseSequence() + batch.lastOffset() - batch.baseOffset() + 1) & Integer.MAX_VALUE;
        }
        if (own && valid) {
            confirmBatch(Objects.requireNonNull(header), batch);
        } else if (phase instanceof Claiming claiming) {
            supersedeOwner(batchOwnerIndex);
            if (valid || batch.kind() != LogBatch.Kind.NON_TRANSACTIONAL) {
                claiming.records().applyBatch(batch);
            }
        } else if (valid || batchOwnerIndex > ownerIndex || batch.kind() == LogBatch.Kind.COMMIT_MARKER) {
            session.failAsFenced(partition, batch.baseOffset());
        } else if (batch.kind() == LogBatch.Kind.NON_TRANSACTIONAL) {
            // Compaction would keep these records instead of the valid ones.
            for (LogRecord record : batch.readRecords()) {
                if (record.key() != null) {
                    queueKey(ByteString.copyFrom(record.key().duplicate()));
                }
            }
        }
    }

    private void confirmBatch(WriterHeader header, LogBatch batch) {
        leaderEpoch = batch.leaderEpoch();
        progressNanos = session.getNanoTime();
        failure = null;
        backoff.reset();
        Attempt read = appendedAttempt != null && appendedAttempt.header().equals(header) ? appendedAttempt : attempt;
        if (read != null && read.header().equals(header)) {
            read.revisions().forEach(changedKeys::remove);
            durableRevision = read.revisions().size() == read.changeCount() ? read.endRevision() : durableRevision;
        }
        if (phase instanceof Claiming claiming) {
            Content content = claiming.records().getContent(batch.baseOffset());
            ownedBytes = claiming.records().getSizeBytes();
            phase = new Owning(new LinkedHashMap<>(content.values()));
            claiming.onClaimed().accept(content);
        }
        onStored.run();
    }

    private void supersedeOwner(long formerOwnerIndex) {
        if (formerOwnerIndex >= ownerIndex) {
            ownerIndex = formerOwnerIndex + 1;
            nextSequence = 0;
        }
    }

    private static long toOwnerIndex(long producerId, short epoch) {
        return producerId < MIN_PRODUCER_ID ? -1 : (FIRST_PRODUCER_ID - producerId) * Short.MAX_VALUE + epoch;
    }
}
