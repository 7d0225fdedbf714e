package io.sitemirror.worker.kafka.fetch;

import io.sitemirror.worker.kafka.BrokerClient;
import io.sitemirror.worker.kafka.ConnectionRange;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import io.sitemirror.worker.kafka.TopicMetadata;
import io.sitemirror.worker.runtime.Backoff;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.UnknownTopicIdException;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;

/** What the cursors and lookups of one reader share: leader metadata, fetchers and the retry policy. */
final class FetchContext {
    private static final Duration INITIAL_BACKOFF = Duration.ofMillis(10);
    private static final Duration MAX_BACKOFF = Duration.ofMillis(500);

    /** The broker prepares one response while the other is being received. */
    private static final int MIN_CATCH_UP_FETCHER_COUNT = 2;

    /** The concurrent fetches that are divided among few brokers, because each then supplies much of a link. */
    private static final int TOTAL_CATCH_UP_FETCHER_COUNT = 18;

    /** Below half of the G1 region size in {@code bin/worker.jvm-options}, so that a response is not humongous. */
    private static final int MAX_RESPONSE_BYTES = 3 << 20;

    private static final int MIN_RESPONSE_LIMIT_BYTES = 128 << 10;

    /** One response of every broker together. All connections can be receiving one at the same time. */
    private static final int TOTAL_RESPONSE_BYTES = 12 << 20;

    record Leader(int brokerId, int epoch) {}

    /** The fetchers of one broker and isolation level. */
    record Fetchers(List<CatchUpFetcher> catchUps, TailFetcher tail) {
        /** Many brokers provide concurrency by themselves, so fewer connections to each are used. */
        CatchUpFetcher selectCatchUp(int allowedCount, int brokerCount) {
            int usableCount = Math.min(
                    allowedCount,
                    Math.max(MIN_CATCH_UP_FETCHER_COUNT, TOTAL_CATCH_UP_FETCHER_COUNT / Math.max(1, brokerCount)));
            return Collections.min(
                    catchUps.subList(0, usableCount), Comparator.comparingInt(CatchUpFetcher::getCursorCount));
        }
    }

    private record FetchersKey(int brokerId, IsolationLevel isolation) {}

    private final Map<FetchersKey, Fetchers> fetchers = new HashMap<>();
    private final BufferSupplier decompressionBuffers = BufferSupplier.create();
    private final KafkaEventLoop eventLoop;
    private final TopicMetadata metadata;
    private final EpochRegressionCheck regressionCheck;
    private final TailSchedule tailSchedule;
    private boolean restoreCheckPending;
    private boolean backsOff;

    FetchContext(KafkaEventLoop eventLoop, Duration fetchInterval) {
        this.eventLoop = eventLoop;
        tailSchedule = new TailSchedule(fetchInterval);
        metadata = eventLoop.getBrokerClient().getMetadata();
        regressionCheck = new EpochRegressionCheck(eventLoop.getBrokerClient());
        metadata.setEpochDecreaseListener(this::checkForRestoredCluster);
    }

    /** Gives each later fetch session a {@link FetchBackoff}. */
    void enableBackoff() {
        backsOff = true;
    }

    Scheduler getScheduler() {
        return eventLoop;
    }

    BrokerClient getClient() {
        return eventLoop.getBrokerClient();
    }

    EpochRegressionCheck getRegressionCheck() {
        return regressionCheck;
    }

    BufferSupplier getDecompressionBuffers() {
        return decompressionBuffers;
    }

    /** Returns the {@code maxBytes} of a fetch. A broker exceeds it for the first batch. */
    int getResponseLimitBytes() {
        int shareBytes =
                TOTAL_RESPONSE_BYTES / Math.max(1, metadata.fetch().nodes().size());
        return Math.max(MIN_RESPONSE_LIMIT_BYTES, Math.min(shareBytes, MAX_RESPONSE_BYTES));
    }

    /** Accounts for the records of a {@link CatchUpFetcher}'s response. A large one is part of a backlog. */
    void recordCatchUpFetch(long size) {
        if (size > Math.min(LogChunk.FULL_SIZE, getResponseLimitBytes()) / 2) {
            tailSchedule.recordBacklogFetch(eventLoop.getNanoTime());
        }
    }

    CatchUpFetcher selectCatchUpFetcher(int brokerId, IsolationLevel isolation) {
        return getFetchers(brokerId, isolation)
                .selectCatchUp(
                        eventLoop.getBrokerClient().getConnectionCount(getRange(isolation)) - 1,
                        metadata.fetch().nodes().size());
    }

    Fetchers getFetchers(int brokerId, IsolationLevel isolation) {
        return fetchers.computeIfAbsent(new FetchersKey(brokerId, isolation), key -> {
            ConnectionRange range = getRange(isolation);
            int firstIndex = range.getFirstIndex();
            return new Fetchers(
                    range.getIndexes()
                            .skip(1)
                            .mapToObj(index -> new CatchUpFetcher(this, brokerId, index, isolation))
                            .toList(),
                    new TailFetcher(
                            this, brokerId, firstIndex, isolation, tailSchedule, backsOff ? new FetchBackoff() : null));
        });
    }

    private static ConnectionRange getRange(IsolationLevel isolation) {
        return isolation == IsolationLevel.READ_COMMITTED
                ? ConnectionRange.COMMITTED_FETCH
                : ConnectionRange.UNCOMMITTED_FETCH;
    }

    @Nullable
    Leader findLeader(TopicPartition partition) {
        metadata.addTopic(partition.topic());
        Metadata.LeaderAndEpoch current = metadata.currentLeader(partition);
        return current.leader
                .map(node -> new Leader(node.id(), current.epoch.orElse(LogReader.UNKNOWN_EPOCH)))
                .orElse(null);
    }

    /** Returns the ID of {@code topic} in the cached metadata, or zero. */
    Uuid findTopicId(String topic) {
        return metadata.topicIds().getOrDefault(topic, Uuid.ZERO_UUID);
    }

    /** The consecutive failures of one operation. */
    final class Retry {
        private final Runnable operation;
        private final Consumer<KafkaException> onError;
        private final Backoff backoff = new Backoff(INITIAL_BACKOFF, MAX_BACKOFF);
        private int firstMetadataVersion;

        Retry(Runnable operation, Consumer<KafkaException> onError) {
            this.operation = operation;
            this.onError = onError;
        }

        void resetBackoff() {
            backoff.reset();
        }

        /** Refreshes the metadata, schedules the operation, and reports {@code error} unless it is routine. */
        void scheduleAfterError(@Nullable KafkaException error) {
            int metadataVersion = metadata.requestUpdate(false);
            if (backoff.getDelay().equals(INITIAL_BACKOFF)) {
                firstMetadataVersion = metadataVersion;
            }
            eventLoop.schedule(backoff.nextDelay(), operation);
            if (error != null && isReportable(error)) {
                onError.accept(error);
            }
        }

        /** Handles metadata that has no leader for the operation. {@code topicId} is zero for any incarnation. */
        void scheduleWithoutLeader(String topic, Uuid topicId) {
            // The first response after a failure may answer a request that did not name the topic.
            boolean metadataCurrent =
                    !backoff.getDelay().equals(INITIAL_BACKOFF) && metadata.updateVersion() - firstMetadataVersion >= 2;
            KafkaException error = metadataCurrent ? findTopicError(topic, topicId) : null;
            scheduleAfterError(null);
            if (error != null) {
                onError.accept(error);
            }
        }
    }

    /** After a restore, all state of this process is outdated. One stale broker can report many topics, so checks do not overlap. */
    private void checkForRestoredCluster(TopicIdPartition partition, int maxEpoch) {
        if (restoreCheckPending) {
            return;
        }
        restoreCheckPending = true;
        eventLoop.execute(() -> regressionCheck.checkEpoch(partition, maxEpoch, regressed -> {
            restoreCheckPending = false;
            if (regressed) {
                throw new IllegalStateException(
                        "All brokers report a leader epoch below " + maxEpoch + " for " + partition.topicPartition()
                                + ", so the cluster was restored to an earlier state. Restart the worker.");
            }
        }));
    }

    private @Nullable KafkaException findTopicError(String topic, Uuid expectedId) {
        KafkaException accessError = metadata.findAccessError(topic);
        if (accessError != null) {
            return accessError;
        }
        Uuid currentId = findTopicId(topic);
        if (currentId.equals(Uuid.ZERO_UUID)) {
            return new UnknownTopicIdException("Topic " + topic + " does not exist");
        }
        return expectedId.equals(Uuid.ZERO_UUID) || expectedId.equals(currentId)
                ? null
                : new UnknownTopicIdException("Topic " + topic + " has ID " + currentId + ", expected " + expectedId);
    }

    private static boolean isReportable(KafkaException error) {
        return !(error instanceof RetriableException)
                || error instanceof CorruptRecordException
                || error instanceof KafkaStorageException;
    }
}
