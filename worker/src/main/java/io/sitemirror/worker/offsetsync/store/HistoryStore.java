package io.sitemirror.worker.offsetsync.store;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.InvalidProtocolBufferException;
import io.sitemirror.worker.history.HistoryCodec;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.proto.StoredHistory;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.topic.TopicCatalog;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * The {@link OriginHistory} of each local origin or copy, in {@link SyncTopic#HISTORIES}. Its public methods are
 * thread-safe.
 *
 * <p>Any worker may update a history, and the order of the log decides between concurrent updates: the first record with
 * the highest generation is current. Each record has a key of its own, so compaction cannot change that result. The writer
 * of a record deletes those that it has superseded.
 */
public final class HistoryStore {
    private static final byte FORMAT_VERSION = 1;
    private static final int KEY_PREFIX_SIZE = 1 + Long.BYTES + Integer.BYTES;
    private static final Duration RETRY_BACKOFF = Duration.ofSeconds(1);

    /** @param nonce distinguishes the key of the current record from the {@code supersededNonces} */
    private record Version(long generation, long nonce, OriginHistory history, Set<Long> supersededNonces) {}

    private record Update(UnaryOperator<OriginHistory> change, Runnable onStored) {}

    private final Map<TopicPartition, Version> versions = new ConcurrentHashMap<>();
    private final Map<TopicPartition, List<Update>> pendingUpdates = new HashMap<>();
    private final List<Consumer<Set<TopicPartition>>> listeners = new CopyOnWriteArrayList<>();
    private final RandomGenerator random = new SecureRandom();
    private final Scheduler scheduler;
    private final ObservableValue<TopicCatalog> catalog;
    private final ProblemRegistry problems;
    private final SyncTopicReaders readers;
    private final SyncWriter writer;
    private Set<TopicPartition> changedPartitions = new HashSet<>();
    private Set<TopicPartition> deletedPartitions = Set.of();
    private volatile boolean started;
    private volatile boolean loading;
    private final AtomicLong revision = new AtomicLong();

    HistoryStore(
            Scheduler scheduler,
            LogReader reader,
            SyncTopic topic,
            ObservableValue<TopicCatalog> catalog,
            ProblemRegistry problems) {
        this.scheduler = scheduler;
        this.catalog = catalog;
        this.problems = problems;
        writer = new SyncWriter(scheduler, topic, SyncTopic.HISTORIES, problems);
        readers = new SyncTopicReaders(
                SyncTopic.HISTORIES.topic(),
                scheduler,
                reader,
                topic,
                problems,
                (partition, records) -> applyRecords(records),
                partition -> reloadHistories());
    }

    /** Until this call, all histories are empty and updates are ignored. */
    void startReading() {
        started = true;
        loading = true;
        revision.incrementAndGet();
        scheduler.execute(() -> {
            readers.checkTopic(true);
            reloadHistories();
            scheduler.scheduleRepeatedly(SyncStore.CLEANUP_INTERVAL, this::removeDeletedPartitions);
        });
    }

    /** Returns the stored history of a local partition, or null while the topic is being loaded. */
    public @Nullable OriginHistory findHistory(TopicPartition partition) {
        Version version = versions.get(partition);
        if (loading) {
            return null;
        }
        return version == null ? OriginHistory.EMPTY : version.history();
    }

    /** Returns a number that rises after each change of a result of {@link #findHistory}, before the listeners are called. */
    public long getRevision() {
        return revision.get();
    }

    /** Calls {@code listener} on the store's thread with the partitions whose histories have changed, or with the empty set after a load. */
    public void addListener(Consumer<Set<TopicPartition>> listener) {
        listeners.add(listener);
    }

    /**
     * Stores the result of {@code change}, and then runs {@code onStored} on the store's thread. Retries until it succeeds.
     *
     * @param change is applied until it returns an equal history, also to the results of other workers' updates
     */
    public void updateHistory(TopicPartition partition, UnaryOperator<OriginHistory> change, Runnable onStored) {
        if (started) {
            scheduler.execute(() -> {
                List<Update> updates = pendingUpdates.computeIfAbsent(partition, unused -> new ArrayList<>());
                updates.add(new Update(change, onStored));
                if (updates.size() == 1) {
                    writeUpdates(partition, false);
                }
            });
        }
    }

    /**
     * Returns the ID that precedes the first record of every log. A restore keeps it, so two chains that start with it and
     * then differ have no common record. After a deletion of the stored histories, new chains start with another.
     */
    long getRootId() {
        Uuid topicId = readers.getTopicId();
        return topicId == null ? HistoryEntry.NO_ID : topicId.getLeastSignificantBits() << 1;
    }

    /** Discards all histories and reads them again, as is necessary whenever the cluster may have been restored. */
    void reloadHistories() {
        loading = true;
        revision.incrementAndGet();
        versions.clear();
        readers.reopenReaders();
        runWhenCaughtUp(() -> {}, () -> {});
    }

    /** See {@link SyncTopicReader#runWhenCaughtUp}. */
    void runWhenCaughtUp(Runnable task, Runnable onStall) {
        readers.getReader(SyncTopic.HISTORIES.partition())
                .runWhenCaughtUp(
                        () -> {
                            if (loading) {
                                loading = false;
                                revision.incrementAndGet();
                                changedPartitions.clear();
                                notifyListeners();
                            }
                            task.run();
                        },
                        onStall);
    }

    private void writeUpdates(TopicPartition partition, boolean written) {
        Runnable retry = () -> runWhenCaughtUp(() -> writeUpdates(partition, true), () -> {});
        OriginHistory current = findHistory(partition);
        if (current == null) {
            retry.run();
            return;
        }
        OriginHistory updated = current;
        for (Update update : requireNonNull(pendingUpdates.get(partition))) {
            updated = update.change().apply(updated);
        }
        Version version = versions.get(partition);
        if (!updated.equals(current)) {
            byte[] value = StoredHistory.newBuilder()
                    .setFormatVersion(FORMAT_VERSION)
                    .setGeneration(version == null ? 1 : version.generation() + 1)
                    .setHistory(HistoryCodec.encodeHistory(updated))
                    .build()
                    .toByteArray();
            writer.append(
                    encodeKey(partition, random.nextLong()),
                    value,
                    retry,
                    () -> scheduler.schedule(RETRY_BACKOFF, retry));
            return;
        }
        if (written && version != null) {
            version.supersededNonces().forEach(nonce -> writeTombstone(partition, nonce));
        }
        requireNonNull(pendingUpdates.remove(partition))
                .forEach(update -> update.onStored().run());
    }

    /** The next update repeats a tombstone that could not be written. */
    private void writeTombstone(TopicPartition partition, long nonce) {
        writer.append(encodeKey(partition, nonce), null, () -> {}, () -> {});
    }

    private static byte[] encodeKey(TopicPartition partition, long nonce) {
        byte[] name = partition.topic().getBytes(StandardCharsets.UTF_8);
        byte[] key = new byte[KEY_PREFIX_SIZE + name.length];
        ByteBuffer.wrap(key)
                .put(FORMAT_VERSION)
                .putLong(nonce)
                .putInt(partition.partition())
                .put(name);
        return key;
    }

    private void applyRecords(List<LogRecord> records) {
        for (LogRecord record : records) {
            try {
                applyRecord(record.key(), record.value());
            } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
                problems.report(
                        SyncStore.FORMAT_PROBLEM_KIND,
                        SyncTopic.HISTORIES.topic(),
                        "The record at offset " + record.offset() + " was ignored: " + e.getMessage() + ".",
                        "Run the same version on all workers of the site, and let no other client write to the topic.");
            }
        }
        if (!loading && !changedPartitions.isEmpty()) {
            notifyListeners();
        }
    }

    private void applyRecord(@Nullable ByteBuffer storedKey, @Nullable ByteBuffer value)
            throws InvalidProtocolBufferException {
        ByteBuffer key = storedKey == null ? ByteBuffer.allocate(0) : storedKey.duplicate();
        if (key.remaining() <= KEY_PREFIX_SIZE || key.get() != FORMAT_VERSION) {
            throw new IllegalArgumentException("its key does not have format version " + FORMAT_VERSION);
        }
        long nonce = key.getLong();
        int index = key.getInt();
        TopicPartition partition =
                new TopicPartition(StandardCharsets.UTF_8.decode(key).toString().intern(), index);
        Version current = versions.get(partition);
        if (value == null) {
            if (current != null && !current.supersededNonces().remove(nonce) && current.nonce() == nonce) {
                versions.remove(partition);
                revision.incrementAndGet();
                changedPartitions.add(partition);
            }
            return;
        }
        StoredHistory stored = StoredHistory.parseFrom(value.duplicate());
        if (stored.getFormatVersion() != FORMAT_VERSION) {
            throw new IllegalArgumentException(
                    "its format version is " + stored.getFormatVersion() + ", expected " + FORMAT_VERSION);
        }
        if (current == null || stored.getGeneration() > current.generation()) {
            OriginHistory history = HistoryCodec.decodeHistory(stored.getHistory());
            Set<Long> supersededNonces = current == null ? new LongArraySet() : current.supersededNonces();
            if (current != null) {
                supersededNonces.add(current.nonce());
            }
            versions.put(partition, new Version(stored.getGeneration(), nonce, history, supersededNonces));
            revision.incrementAndGet();
            changedPartitions.add(partition);
        } else if (nonce != current.nonce()) {
            current.supersededNonces().add(nonce);
        }
    }

    private void notifyListeners() {
        Set<TopicPartition> partitions = changedPartitions;
        changedPartitions = new HashSet<>();
        listeners.forEach(listener -> listener.accept(partitions));
    }

    /** Removes the histories of the topics that were missing from the catalog in this run and the previous one. */
    private void removeDeletedPartitions() {
        problems.clear(SyncStore.FORMAT_PROBLEM_KIND, SyncTopic.HISTORIES.topic());
        TopicCatalog topics = catalog.get();
        Set<TopicPartition> missingPartitions = new HashSet<>();
        versions.forEach((partition, version) -> {
            if (topics.loaded()
                    && !topics.exportedTopics().containsKey(partition.topic())
                    && !topics.remoteTopics().containsKey(partition.topic())
                    && !topics.excludedTopics().containsKey(partition.topic())) {
                missingPartitions.add(partition);
                if (deletedPartitions.contains(partition)) {
                    version.supersededNonces().forEach(nonce -> writeTombstone(partition, nonce));
                    writeTombstone(partition, version.nonce());
                }
            }
        });
        deletedPartitions = missingPartitions;
    }
}
