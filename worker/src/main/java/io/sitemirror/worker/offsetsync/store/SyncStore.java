package io.sitemirror.worker.offsetsync.store;

import com.google.protobuf.InvalidProtocolBufferException;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.offsetsync.map.CopyId;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.SyncProgress;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InvalidMetadataException;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a process's {@link SyncIndex} and the {@link SyncTopic} consistent with each other. Its non-private methods are
 * thread-safe.
 *
 * <p>Compaction keeps a key's last record, which may be a zombie's. Every worker that reads an outdated snapshot
 * therefore appends the newest one again, as it does for all copies if the topic is truncated or recreated.
 */
public final class SyncStore {
    public static final Duration CLEANUP_INTERVAL = Duration.ofHours(1);

    private static final String READ_PROBLEM_KIND = "offset_syncs_unreadable";
    private static final String FORMAT_PROBLEM_KIND = "offset_sync_invalid";
    private static final Duration TOPIC_CHECK_DELAY = Duration.ofSeconds(1);
    /** Batches read at startup. Older progress is in a snapshot, or will be within the snapshot interval. */
    private static final int PROGRESS_HISTORY_RECORD_COUNT = 600;

    private final Scheduler scheduler;
    private final SyncTopic topic;
    private final ObservableValue<TopicCatalog> catalog;
    private final ProblemRegistry problems;
    private final SyncIndex index = new SyncIndex();
    private final SyncWriter writer;
    private final SyncTopicReader snapshotReader;
    private final SyncTopicReader progressReader;
    /** Copies whose last snapshot in the topic is not their newest. */
    private final Set<CopyId> outdatedCopies = new HashSet<>();

    private Set<CopyId> deletedCopies = Set.of();
    private @Nullable Uuid topicId;
    private boolean topicCheckPending = true;

    public SyncStore(
            Scheduler scheduler,
            LogReader reader,
            SyncTopic topic,
            ObservableValue<TopicCatalog> catalog,
            ProblemRegistry problems) {
        this.scheduler = scheduler;
        this.topic = topic;
        this.catalog = catalog;
        this.problems = problems;
        writer = new SyncWriter(scheduler, topic, problems);
        snapshotReader = createTopicReader(reader, SyncTopic.SNAPSHOT_PARTITION, this::rewriteAllSnapshots);
        progressReader = createTopicReader(reader, SyncTopic.PROGRESS_PARTITION, () -> {});
        scheduler.execute(() -> {
            checkTopic();
            scheduler.scheduleRepeatedly(CLEANUP_INTERVAL, this::removeDeletedCopies);
        });
    }

    public SyncIndex getIndex() {
        return index;
    }

    /** Runs {@code task} on {@code executor} once the index contains everything that was stored before this call. */
    public void runWhenCaughtUp(Executor executor, Runnable task) {
        scheduler.execute(() ->
                snapshotReader.runWhenCaughtUp(() -> progressReader.runWhenCaughtUp(() -> executor.execute(task))));
    }

    void writeSnapshot(CopyId copy, OffsetMap map) {
        scheduler.execute(() -> writer.writeSnapshot(copy, map));
    }

    void writeProgress(List<Map.Entry<CopyId, SyncProgress>> entries) {
        scheduler.execute(() -> writer.writeProgress(entries));
    }

    private SyncTopicReader createTopicReader(LogReader reader, int partition, Runnable onTruncation) {
        return new SyncTopicReader(
                reader, partition, records -> applyRecords(partition, records), onTruncation, this::handleReadError);
    }

    private void checkTopic() {
        topic.ensureExists(currentTopicId -> scheduler.execute(() -> {
            topicCheckPending = false;
            if (!currentTopicId.equals(topicId)) {
                topicId = currentTopicId;
                snapshotReader.open(currentTopicId, Long.MAX_VALUE);
                progressReader.open(currentTopicId, PROGRESS_HISTORY_RECORD_COUNT);
                rewriteAllSnapshots();
            }
        }));
    }

    private void handleReadError(KafkaException error) {
        if (!(error instanceof InvalidMetadataException)) {
            problems.report(
                    READ_PROBLEM_KIND,
                    SyncTopic.NAME,
                    "Reads fail with " + error + ", which delays takeovers and translation.",
                    "Check the worker's Read and Describe permissions on the topic.");
        } else if (!topicCheckPending) {
            topicCheckPending = true;
            scheduler.schedule(TOPIC_CHECK_DELAY, this::checkTopic);
        }
    }

    private void applyRecords(int partition, List<LogRecord> records) {
        problems.clear(READ_PROBLEM_KIND, SyncTopic.NAME);
        for (LogRecord record : records) {
            ByteBuffer key = record.key();
            ByteBuffer value = record.value();
            try {
                if (partition == SyncTopic.SNAPSHOT_PARTITION && key != null) {
                    CopyId copy = SyncCodec.decodeKey(key);
                    applySnapshot(copy, value == null ? null : SyncCodec.decodeSnapshot(value));
                } else if (value != null) {
                    for (Map.Entry<CopyId, SyncProgress> entry : SyncCodec.decodeBatch(value)) {
                        index.applyProgress(entry.getKey(), entry.getValue());
                    }
                }
            } catch (InvalidProtocolBufferException e) {
                problems.report(
                        FORMAT_PROBLEM_KIND,
                        SyncTopic.NAME,
                        "A record of partition " + partition + " was ignored: " + e.getMessage() + ".",
                        "Run the same version on all workers of the site, and let no other client write to the topic.");
            }
        }
        index.notifyListeners();
    }

    private void applySnapshot(CopyId copy, @Nullable OffsetMap snapshot) {
        if (snapshot == null) {
            index.removeCopy(copy);
            outdatedCopies.remove(copy);
        } else if (index.getSnapshot(copy).isAfter(snapshot)) {
            markOutdated(copy);
        } else {
            index.applySnapshot(copy, snapshot);
            outdatedCopies.remove(copy);
            writer.cancelRewrite(copy, snapshot);
        }
    }

    private void rewriteAllSnapshots() {
        index.getCopies().forEach(this::markOutdated);
    }

    /** Rewrites the snapshot of {@code copy}, unless the remainder of the topic shows that another worker has. */
    private void markOutdated(CopyId copy) {
        if (index.getSnapshot(copy).isAfter(OffsetMap.EMPTY) && outdatedCopies.add(copy)) {
            snapshotReader.runWhenCaughtUp(() -> {
                if (outdatedCopies.remove(copy)) {
                    writer.scheduleRewrite(copy, index.getSnapshot(copy));
                }
            });
        }
    }

    TopicCatalog getCatalog() {
        return catalog.get();
    }

    /** Removes the syncs of the copies that were missing from the catalog in this run and the previous one. */
    private void removeDeletedCopies() {
        problems.clear(FORMAT_PROBLEM_KIND, SyncTopic.NAME);
        TopicCatalog topics = catalog.get();
        if (!topics.loaded()) {
            return;
        }
        Set<Uuid> topicIds = topics.remoteTopics().values().stream()
                .map(RemoteTopic::topicId)
                .collect(Collectors.toSet());
        Set<CopyId> missingCopies = index.getCopies().stream()
                .filter(copy -> !topicIds.contains(copy.topicId()))
                .collect(Collectors.toSet());
        missingCopies.stream().filter(deletedCopies::contains).forEach(writer::writeTombstone);
        deletedCopies = missingCopies;
    }
}
