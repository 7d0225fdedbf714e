package io.sitemirror.worker.position;

import io.sitemirror.client.ClampedPosition;
import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.group.CoordinatorRecords;
import io.sitemirror.worker.kafka.group.CoordinatorReplicas;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.kafka.group.GroupRecordDecoder;
import io.sitemirror.worker.kafka.group.GroupWriter;
import io.sitemirror.worker.kafka.produce.ProduceBatch;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.testing.SimulatedBrokers;
import io.sitemirror.worker.testing.SimulatedCluster;
import io.sitemirror.worker.testing.SimulatedLog;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.CoordinatorNotAvailableException;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.InvalidGroupIdException;
import org.apache.kafka.common.errors.OffsetMetadataTooLarge;
import org.apache.kafka.common.errors.UnknownServerException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;

/** The group coordinators of one simulated cluster. They materialize offsets from the log, as brokers do. */
final class SimulatedGroupCoordinator {
    /** Observes each translation when it takes effect. */
    interface TranslationListener {
        void onTranslation(GroupRecord.OffsetCommit commit, long recordOffset, boolean replacesOffset);
    }

    private static final long FIRST_APPLICATION_PRODUCER_ID = 1_000_000;

    private record Key(String group, TopicPartition partition) {}

    /** {@code markerOffset} is that of a translation which has taken effect, and otherwise -1. */
    private record Entry(GroupRecord.OffsetCommit commit, long recordOffset, long markerOffset) {}

    final SimulatedGroupMembers members = new SimulatedGroupMembers(this);
    final Set<String> unauthorizedGroups = new HashSet<>();
    TranslationListener listener = (commit, recordOffset, replacesOffset) -> {};
    Runnable beforeTranslation = () -> {};

    /** The brokers' {@code offset.metadata.max.bytes}, which this class applies only to translations. */
    int maxMetadataLength = 4_096;

    /** Corrupts translations, to show that an oracle can fail. */
    UnaryOperator<OffsetAndMetadata> translationFilter = UnaryOperator.identity();

    /** The coordinators handle one TxnOffsetCommit request at a time, and each takes this long. */
    Duration serviceTime = Duration.ZERO;

    /** A larger request exceeds the {@code max.message.bytes} of {@code __consumer_offsets}. */
    int maxRequestOffsetCount = Integer.MAX_VALUE;

    /** How many TxnOffsetCommit requests a worker can have in flight. */
    int connectionCount = Integer.MAX_VALUE;

    private long busyUntilNanos = Long.MIN_VALUE;

    /** Whether a plain commit has its topic ID, as from Kafka 4.3 on. */
    boolean storesTopicIds;

    private final Map<Key, Entry> offsets = new HashMap<>();
    private final Map<Long, Map<Key, Entry>> openTransactions = new HashMap<>();
    private final Set<ProducerIdentity> pendingVerifications = new HashSet<>();
    private final Set<String> deletedTopics = new HashSet<>();
    private final SimulatedCluster cluster;
    private final Scheduler clock;
    private long[] readOffsets;
    private long nextProducerId = FIRST_APPLICATION_PRODUCER_ID;

    SimulatedGroupCoordinator(SimulatedCluster cluster, Scheduler clock, int shardCount) {
        this.cluster = cluster;
        this.clock = clock;
        readOffsets = new long[shardCount];
        Stream.of(GroupRecord.TOPIC, ShardId.STATE_TOPIC, ClampedPosition.TOPIC)
                .forEach(topic -> cluster.createTopic(topic, shardCount));
    }

    SimulatedLog getLog(String topic, String group) {
        return cluster.getLog(getPartition(topic, group));
    }

    TopicPartition getPartition(String topic, String group) {
        return new TopicPartition(topic, ClampedPosition.getGroupPartition(group, readOffsets.length));
    }

    /** Commits as an application; null removes the offset. */
    void commitOffset(String group, TopicPartition partition, @Nullable OffsetAndMetadata offset) {
        SimulatedLog log = storesTopicIds ? cluster.getLog(partition) : null;
        LogRecord record = CoordinatorRecords.createCommit(
                group,
                partition,
                offset,
                4,
                clock.getCurrentTimeMillis(),
                log == null ? Uuid.ZERO_UUID : log.getTopicId());
        getLog(GroupRecord.TOPIC, group).appendRecords(List.of(record));
    }

    /** Commits in an application's transaction, and returns the function that commits or aborts it. */
    Consumer<Boolean> commitInTransaction(String group, TopicPartition partition, OffsetAndMetadata offset) {
        ProducerIdentity producer = new ProducerIdentity("application", nextProducerId++, (short) 0);
        SimulatedLog log = getLog(GroupRecord.TOPIC, group);
        log.appendTransactionalRecords(producer, List.of(createCommit(group, partition, offset)));
        return commit -> log.appendMarker(producer, commit);
    }

    /** Completes a rebalance, and returns the offset of its record. */
    long setSubscribedTopics(String group, List<String> topics) {
        return setSubscribedTopics(group, topics, "range");
    }

    long setSubscribedTopics(String group, List<String> topics, String assignor) {
        return setSubscribedTopics(group, topics, assignor, 0);
    }

    long setSubscribedTopics(String group, List<String> topics, String assignor, int sessionTimeoutMs) {
        LogRecord record = CoordinatorRecords.createClassicGroup(group, topics, 3, assignor, sessionTimeoutMs);
        return getLog(GroupRecord.TOPIC, group)
                .appendRecords(List.of(new LogRecord(
                        0, clock.getCurrentTimeMillis(), record.key(), record.value(), record.headers())));
    }

    GroupRecord.@Nullable OffsetCommit fetchOffset(String group, TopicPartition partition) {
        readLogs();
        Entry entry = offsets.get(new Key(group, partition));
        return entry == null ? null : entry.commit();
    }

    boolean isStable(String group) {
        readLogs();
        return openTransactions.values().stream()
                .flatMap(entries -> entries.keySet().stream())
                .noneMatch(key -> key.group().equals(group));
    }

    /** Commits as an administrator's reset does, and returns false if the group's members prevent that. */
    boolean resetOffset(String group, TopicPartition partition, long offset) {
        if (members.hasMembers(group)) {
            return false;
        }
        commitOffset(group, partition, new OffsetAndMetadata(offset));
        return true;
    }

    /** Deletes {@code topic} with its committed and pending offsets. */
    void deleteTopic(String topic) {
        readLogs();
        cluster.deleteTopic(topic);
        deletedTopics.add(topic);
        Stream.concat(Stream.of(offsets), openTransactions.values().stream())
                .flatMap(entries -> entries.keySet().stream())
                .filter(key -> key.partition().topic().equals(topic))
                .distinct()
                .forEach(key -> commitOffset(key.group(), key.partition(), null));
    }

    /** Removes the superseded records and the tombstones of the log of {@code group}, as the log cleaner does. */
    void compactLog(String group) {
        readLogs();
        getLog(GroupRecord.TOPIC, group).compactByKey();
    }

    /** As in Kafka, a group that then belongs to another partition loses its offsets. */
    void increasePartitionCount(int partitionCount) {
        readLogs();
        offsets.keySet()
                .removeIf(key -> ClampedPosition.getGroupPartition(key.group(), partitionCount)
                        != getPartition(GroupRecord.TOPIC, key.group()).partition());
        readOffsets = Arrays.copyOf(readOffsets, partitionCount);
        Stream.of(GroupRecord.TOPIC, ShardId.STATE_TOPIC, ClampedPosition.TOPIC)
                .forEach(topic -> cluster.increasePartitionCount(topic, partitionCount));
    }

    void truncateLog(String group, long offset) {
        getLog(GroupRecord.TOPIC, group).truncate(offset);
        reloadLogs();
    }

    /** Materializes the offsets again, after their logs have been truncated. */
    void reloadLogs() {
        offsets.clear();
        openTransactions.clear();
        Arrays.fill(readOffsets, 0);
    }

    void readLogs() {
        for (int index = 0; index < readOffsets.length; index++) {
            SimulatedLog log = cluster.getLog(new TopicPartition(GroupRecord.TOPIC, index));
            log.getBatches(readOffsets[index], Integer.MAX_VALUE).forEach(this::applyBatch);
            readOffsets[index] = log.getEndOffset();
        }
    }

    GroupWriter createWriter(Scheduler process) {
        return new Writer(process);
    }

    private final class Writer implements GroupWriter {
        private final Scheduler process;
        private int busyConnectionCount;

        Writer(Scheduler process) {
            this.process = process;
        }

        @Override
        public void commitOffsets(
                ProducerIdentity producer,
                String routingGroup,
                String group,
                Map<TopicPartition, OffsetAndMetadata> commits,
                Consumer<Map<TopicPartition, KafkaException>> onResult,
                Consumer<KafkaException> onFailure) {
            readLogs();
            boolean verified = openTransactions.containsKey(producer.producerId());
            if (!verified && !pendingVerifications.add(producer)) {
                process.execute(() -> onFailure.accept(new KafkaException("Another verification is pending")));
                return;
            }
            busyUntilNanos = Math.max(busyUntilNanos, clock.getNanoTime()) + serviceTime.toNanos();
            Runnable sendCommit = () -> cluster.sendWrite(
                    process,
                    getPartition(GroupRecord.TOPIC, group),
                    () -> appendTranslations(producer, group, commits),
                    cluster.delayByReplication(
                            process, getPartition(GroupRecord.TOPIC, group), releaseBefore(onResult)),
                    releaseBefore(onFailure));
            busyConnectionCount++;
            TopicPartition verifier = SimulatedBrokers.getTransactionPartition(producer.transactionalId());
            process.schedule(
                    Duration.ofNanos(busyUntilNanos - clock.getNanoTime()),
                    verified ? sendCommit : () -> cluster.getBrokers().runWhenReadable(verifier, sendCommit));
        }

        @Override
        public boolean hasSpareConnection(String routingGroup) {
            return busyUntilNanos <= clock.getNanoTime() && busyConnectionCount < connectionCount;
        }

        private <T> Consumer<T> releaseBefore(Consumer<T> callback) {
            return result -> {
                busyConnectionCount--;
                callback.accept(result);
            };
        }

        @Override
        public void commitMetadata(
                String group,
                TopicPartition partition,
                String metadata,
                Runnable onSuccess,
                Consumer<KafkaException> onFailure) {
            Runnable write = () -> cluster.sendWrite(
                    process,
                    getPartition(GroupRecord.TOPIC, group),
                    () -> getWritableLog(group)
                            .appendRecords(List.of(createCommit(group, partition, new OffsetAndMetadata(0, metadata)))),
                    offset -> onSuccess.run(),
                    onFailure);
            // Readers also see the record only once it is replicated.
            cluster.<Runnable>delayByReplication(process, getPartition(GroupRecord.TOPIC, group), Runnable::run)
                    .accept(write);
        }

        @Override
        public void fetchMetadata(
                String group, TopicPartition partition, Consumer<String> onResult, Consumer<KafkaException> onFailure) {
            cluster.getBrokers()
                    .runWhenReadable(
                            getPartition(GroupRecord.TOPIC, group),
                            () -> cluster.sendRequest(
                                    process,
                                    () -> Optional.ofNullable(fetchOffset(group, partition))
                                            .map(GroupRecord.OffsetCommit::metadata)
                                            .orElse(""),
                                    onResult,
                                    onFailure));
        }

        @Override
        public void fetchOffsets(
                String group, Consumer<Map<TopicPartition, Long>> onResult, Consumer<KafkaException> onFailure) {
            cluster.getBrokers()
                    .runWhenReadable(
                            getPartition(GroupRecord.TOPIC, group),
                            () -> cluster.sendRequest(process, () -> listOffsets(group), onResult, onFailure));
        }

        private Map<TopicPartition, Long> listOffsets(String group) {
            if (getLog(GroupRecord.TOPIC, group).getHealth() == SimulatedLog.Health.LEADERLESS) {
                throw new CoordinatorNotAvailableException("The offsets partition of " + group + " has no leader.");
            }
            readLogs();
            Map<TopicPartition, Long> result = new HashMap<>();
            offsets.forEach((key, entry) -> {
                if (key.group().equals(group)) {
                    result.put(key.partition(), entry.commit().offset());
                }
            });
            return result;
        }

        @Override
        public void appendBatch(
                TopicPartition partition, ProduceBatch batch, Runnable onSuccess, Consumer<KafkaException> onFailure) {
            cluster.submitProduceRequest(() -> cluster.sendWrite(
                    process,
                    partition,
                    () -> cluster.getLog(partition).appendBatch(batch),
                    cluster.delayByReplication(process, partition, offset -> onSuccess.run()),
                    onFailure));
        }

        @Override
        public CoordinatorReplicas getCoordinatorReplicas() {
            return cluster.getBrokers().getCoordinatorReplicas(readOffsets.length);
        }
    }

    private SimulatedLog getWritableLog(String group) {
        SimulatedLog log = getLog(GroupRecord.TOPIC, group);
        if (log.getHealth() != SimulatedLog.Health.WRITABLE) {
            throw new CoordinatorNotAvailableException("The partition is " + log.getHealth());
        }
        return log;
    }

    private Map<TopicPartition, KafkaException> appendTranslations(
            ProducerIdentity producer, String group, Map<TopicPartition, OffsetAndMetadata> commits) {
        pendingVerifications.remove(producer);
        if (commits.size() > maxRequestOffsetCount) {
            return commits.keySet().stream()
                    .collect(Collectors.toMap(partition -> partition, partition -> new UnknownServerException()));
        }
        if (unauthorizedGroups.contains(group)) {
            return commits.keySet().stream()
                    .collect(Collectors.toMap(
                            partition -> partition, partition -> new GroupAuthorizationException(group)));
        }
        readLogs();
        if (!openTransactions.containsKey(producer.producerId())) {
            cluster.getCoordinator().verifyPartition(producer, getPartition(GroupRecord.TOPIC, group));
        }
        Map<TopicPartition, KafkaException> rejections = commits.keySet().stream()
                .filter(partition -> deletedTopics.contains(partition.topic()) && cluster.getLog(partition) == null)
                .collect(Collectors.toMap(partition -> partition, partition -> new UnknownTopicOrPartitionException()));
        commits.forEach((partition, commit) -> {
            if (group.isEmpty()) {
                rejections.put(partition, new InvalidGroupIdException("The group ID is empty"));
            } else if (commit != null && commit.metadata().length() > maxMetadataLength) {
                rejections.put(partition, new OffsetMetadataTooLarge());
            }
        });
        if (rejections.size() == commits.size()) {
            return rejections;
        }
        if (!isStandbyGroup(group)) {
            beforeTranslation.run();
        }
        getWritableLog(group)
                .appendTransactionalRecords(
                        producer,
                        commits.entrySet().stream()
                                .filter(entry -> !rejections.containsKey(entry.getKey()))
                                .map(entry ->
                                        createCommit(group, entry.getKey(), translationFilter.apply(entry.getValue())))
                                .toList());
        return rejections;
    }

    private static boolean isStandbyGroup(String group) {
        return group.startsWith(ShardId.STANDBY_PREFIX);
    }

    LogRecord createCommit(String group, TopicPartition partition, @Nullable OffsetAndMetadata offset) {
        return CoordinatorRecords.createCommit(group, partition, offset, 4, clock.getCurrentTimeMillis());
    }

    private void applyBatch(LogBatch batch) {
        Map<Key, Entry> ended = batch.isMarker() ? openTransactions.remove(batch.producerId()) : null;
        if (ended != null && batch.kind() == LogBatch.Kind.COMMIT_MARKER) {
            ended.forEach((key, entry) -> {
                Entry previous = offsets.get(key);
                if (previous == null || previous.recordOffset() < entry.recordOffset()) {
                    offsets.put(key, entry);
                    if (batch.producerId() < FIRST_APPLICATION_PRODUCER_ID && !isStandbyGroup(key.group())) {
                        offsets.put(key, new Entry(entry.commit(), entry.recordOffset(), batch.baseOffset()));
                        // A first offset that took effect while this one was pending has never been stable.
                        boolean replacesOffset = previous != null && previous.markerOffset() < entry.recordOffset();
                        listener.onTranslation(entry.commit(), entry.recordOffset(), replacesOffset);
                    }
                }
            });
        }
        for (LogRecord record : batch.readRecords()) {
            GroupRecord content = GroupRecordDecoder.decode(record.key(), record.value());
            if (content instanceof GroupRecord.OffsetCommit commit) {
                Map<Key, Entry> entries = batch.kind() == LogBatch.Kind.TRANSACTIONAL
                        ? openTransactions.computeIfAbsent(batch.producerId(), id -> new HashMap<>())
                        : offsets;
                entries.put(new Key(commit.group(), commit.partition()), new Entry(commit, record.offset(), -1));
            } else if (content instanceof GroupRecord.OffsetRemoval removal) {
                Key key = new Key(removal.group(), removal.partition());
                offsets.remove(key);
                openTransactions.values().forEach(entries -> entries.remove(key));
            }
        }
    }
}
