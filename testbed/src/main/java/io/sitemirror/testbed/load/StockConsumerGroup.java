package io.sitemirror.testbed.load;

import io.sitemirror.testbed.checker.EventId;
import io.sitemirror.testbed.checker.GroupHistory;
import io.sitemirror.testbed.checker.MoveStatistics;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * A group with one unmodified {@link KafkaConsumer} that subscribes to a topic and its copies by pattern, and moves by
 * changing its bootstrap address.
 */
final class StockConsumerGroup implements MovableGroup, ClientTask {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

    /**
     * A restarted coordinator keeps a dead member, and blocks its successor, for this long. The value is below the default
     * of 45 s to shorten a failback, but long enough that positions must be imported while that member is listed.
     */
    private static final int SESSION_TIMEOUT_MS = 20_000;

    private record Move(int site, MoveStatistics statistics) {}

    private final LoadContext context;
    private final GroupHistory history;
    private final int homeSite;
    private final Pattern subscription;
    private final AtomicReference<@Nullable Move> requestedMove = new AtomicReference<>();

    StockConsumerGroup(LoadContext context, GroupHistory history, String topic) {
        this.context = context;
        this.history = history;
        homeSite = history.getSite();
        subscription = context.createSubscription(topic);
    }

    @Override
    public int getHomeSite() {
        return homeSite;
    }

    @Override
    public void moveTo(int site, MoveStatistics move) {
        requestedMove.set(new Move(site, move));
    }

    @Override
    public void run() throws InterruptedException {
        new Session(homeSite, null).consume();
        for (Move move = requestedMove.getAndSet(null); move != null; move = requestedMove.getAndSet(null)) {
            new Session(move.site(), move.statistics()).consume();
        }
    }

    /** The lifetime of one consumer at one site. */
    private final class Session implements ConsumerRebalanceListener {
        private final int site;
        private final List<TopicPartition> partitions;
        private final Set<TopicPartition> committedPartitions = new HashSet<>();
        private final int[] recordCounts;
        private final KafkaConsumer<byte[], byte[]> consumer;
        private @Nullable MoveStatistics unrecordedMove;

        Session(int site, @Nullable MoveStatistics move) {
            this.site = site;
            unrecordedMove = move;
            partitions = history.getPartitions().stream()
                    .map(partition -> partition.getTopicPartition(site))
                    .toList();
            recordCounts = new int[partitions.size()];
            Arrays.fill(recordCounts, GroupHistory.ABSENT);
            // After a move the default reset policy applies, so that a missing position skips records.
            consumer = context.createConsumer(
                    site,
                    history.getGroupId(),
                    Map.of(
                            ConsumerConfig.INTERCEPTOR_CLASSES_CONFIG,
                            CommitRecorder.class.getName(),
                            CommitRecorder.PARTITIONS_CONFIG,
                            committedPartitions,
                            ConsumerConfig.GROUP_ID_CONFIG,
                            history.getGroupId(),
                            ConsumerConfig.SESSION_TIMEOUT_MS_CONFIG,
                            SESSION_TIMEOUT_MS,
                            ConsumerConfig.AUTO_OFFSET_RESET_CONFIG,
                            move == null ? "earliest" : "latest",
                            ConsumerConfig.ISOLATION_LEVEL_CONFIG,
                            context.options.isTransactional() ? "read_committed" : "read_uncommitted",
                            ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG,
                            16 << 20,
                            ConsumerConfig.MAX_POLL_RECORDS_CONFIG,
                            Integer.MAX_VALUE));
        }

        @Override
        public void onPartitionsRevoked(Collection<TopicPartition> revoked) {
            Arrays.fill(recordCounts, GroupHistory.ABSENT);
        }

        @Override
        public void onPartitionsAssigned(Collection<TopicPartition> assigned) {
            MoveStatistics move = unrecordedMove;
            if (move != null) {
                Map<TopicPartition, OffsetAndMetadata> committed = consumer.committed(Set.copyOf(partitions));
                long[] offsets = partitions.stream()
                        .map(committed::get)
                        .mapToLong(offset -> offset == null ? GroupHistory.ABSENT : offset.offset())
                        .toArray();
                history.recordMove(site, offsets, move, context.clock.getTimeMs());
                unrecordedMove = null;
            }
        }

        void consume() throws InterruptedException {
            try {
                consumer.subscribe(subscription, this);
                int lastCommitMs = context.clock.getTimeMs();
                while (!context.closed && requestedMove.get() == null) {
                    recordReceipts(consumer.poll(POLL_INTERVAL));
                    int nowMs = context.clock.getTimeMs();
                    if (nowMs - lastCommitMs >= LoadOptions.COMMIT_INTERVAL_MS
                            && context.isCommitting(site)
                            && commitPositions()) {
                        lastCommitMs = nowMs;
                    }
                    Thread.sleep(POLL_INTERVAL.toMillis());
                }
            } finally {
                boolean reachable =
                        !context.closed && !context.checker.getOutages().isDark(site);
                consumer.close(CloseOptions.timeout(reachable ? REQUEST_TIMEOUT : Duration.ZERO));
            }
        }

        private void recordReceipts(ConsumerRecords<byte[], byte[]> records) {
            int nowMs = context.clock.getTimeMs();
            for (TopicPartition partition : records.partitions()) {
                int index = partitions.indexOf(partition);
                for (ConsumerRecord<byte[], byte[]> record : records.records(partition)) {
                    EventId id = EventId.readFrom(record);
                    // The site's readers and the topic name check report every other record.
                    if (index >= 0 && id != null && id.sequence() != EventId.ABORTED) {
                        recordCounts[index] = history.recordReceipt(index, id.sequence(), nowMs);
                    }
                }
            }
        }

        /** Returns whether the commit was saved. */
        private boolean commitPositions() {
            context.scheduledCommits.increment();
            context.changedPositions.add(history.recordCommit(recordCounts));
            try {
                committedPartitions.clear();
                consumer.commitSync(REQUEST_TIMEOUT);
            } catch (TimeoutException | CommitFailedException | RebalanceInProgressException e) {
                return false;
            }
            context.savedCommits.increment();
            int[] committedCounts = new int[recordCounts.length];
            Arrays.setAll(
                    committedCounts,
                    index -> committedPartitions.contains(partitions.get(index))
                            ? recordCounts[index]
                            : GroupHistory.ABSENT);
            history.recordAcknowledgement(site, committedCounts, context.clock.getTimeMs());
            return true;
        }
    }
}
