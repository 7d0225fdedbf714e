package io.sitemirror.worker.offsetsync.store;

import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.status.ProblemRegistry;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InvalidMetadataException;
import org.jspecify.annotations.Nullable;

/** The readers of one sync topic. Each partition is read from its first use on, in every incarnation of the topic. */
final class SyncTopicReaders {
    private static final String PROBLEM_KIND = "offset_syncs_unreadable";
    private static final Duration TOPIC_CHECK_DELAY = Duration.ofSeconds(1);

    /** Older progress is in a snapshot, or will be within the snapshot interval. */
    private static final int LEGACY_PROGRESS_RECORD_COUNT = 600;

    private final Map<TopicPartition, SyncTopicReader> readers = new LinkedHashMap<>();
    private final String name;
    private final Scheduler scheduler;
    private final LogReader logReader;
    private final SyncTopic topic;
    private final ProblemRegistry problems;
    private final BiConsumer<TopicPartition, List<LogRecord>> recordListener;
    private final Consumer<TopicPartition> lossListener;
    private @Nullable Uuid topicId;
    private boolean required;
    private boolean checked;
    private boolean checkScheduled;
    private int checkCount;

    /** {@code lossListener} receives a partition that was truncated or recreated. */
    SyncTopicReaders(
            String name,
            Scheduler scheduler,
            LogReader logReader,
            SyncTopic topic,
            ProblemRegistry problems,
            BiConsumer<TopicPartition, List<LogRecord>> recordListener,
            Consumer<TopicPartition> lossListener) {
        this.name = name;
        this.scheduler = scheduler;
        this.logReader = logReader;
        this.topic = topic;
        this.problems = problems;
        this.recordListener = recordListener;
        this.lossListener = lossListener;
    }

    /** Looks the topic up. From now on, it is created whenever it is missing if {@code topicRequired} is true. */
    void checkTopic(boolean topicRequired) {
        required = topicRequired;
        int check = ++checkCount;
        topic.findTopic(
                name,
                required,
                currentId -> scheduler.execute(() -> {
                    if (check == checkCount) {
                        applyTopicId(currentId);
                    }
                }));
    }

    SyncTopicReader getReader(int partitionIndex) {
        return readers.computeIfAbsent(new TopicPartition(name, partitionIndex), partition -> {
            SyncTopicReader reader = new SyncTopicReader(
                    scheduler,
                    logReader,
                    partition,
                    records -> {
                        problems.clear(PROBLEM_KIND, partition.toString());
                        recordListener.accept(partition, records);
                    },
                    () -> lossListener.accept(partition),
                    error -> handleError(partition, error));
            if (checked) {
                openReader(partition, reader);
            }
            return reader;
        });
    }

    /** Reads all partitions again from their start. */
    void reopenReaders() {
        if (checked) {
            readers.forEach(this::openReader);
        }
    }

    /** Returns null unless the topic is known to exist. */
    @Nullable
    Uuid getTopicId() {
        return topicId;
    }

    private void applyTopicId(@Nullable Uuid currentId) {
        checkScheduled = false;
        if (!checked || !Objects.equals(currentId, topicId)) {
            boolean recreated = topicId != null;
            checked = true;
            topicId = currentId;
            new LinkedHashMap<>(readers).forEach((partition, reader) -> {
                openReader(partition, reader);
                if (recreated) {
                    lossListener.accept(partition);
                }
            });
        }
    }

    private void openReader(TopicPartition partition, SyncTopicReader reader) {
        reader.open(
                topicId, partition.equals(SyncTopic.LEGACY_PROGRESS) ? LEGACY_PROGRESS_RECORD_COUNT : Long.MAX_VALUE);
    }

    private void handleError(TopicPartition partition, KafkaException error) {
        if (!(error instanceof InvalidMetadataException)) {
            problems.report(
                    PROBLEM_KIND,
                    partition.toString(),
                    "Reads fail with " + error + ", so takeovers and translations read the headers of copies.",
                    "Check the worker's Read and Describe permissions on the topic.");
        } else if (!checkScheduled) {
            checkScheduled = true;
            scheduler.schedule(TOPIC_CHECK_DELAY, () -> checkTopic(required));
        }
    }
}
