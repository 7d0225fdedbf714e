package io.sitemirror.worker.migration;

import static io.sitemirror.worker.topic.admin.TopicAdmin.getResult;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.coordination.Membership;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.status.SiteStatus;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import io.sitemirror.worker.topic.admin.BackgroundThread;
import io.sitemirror.worker.topic.admin.InternalTopics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.admin.ListGroupsOptions;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * While this worker is the leader, writes each origin's checkpoint and heartbeat topics in MirrorMaker 2's formats.
 *
 * <p>A checkpoint repeats the offset that is committed for the group at this site, so it is exactly what a consumer
 * would get here. A heartbeat's timestamp is the time up to which all copies from the origin are complete.
 */
public final class CompatibilityTopics implements AutoCloseable {
    private static final String PROBLEM_KIND = "compatibility_topics_failed";
    private static final Duration CYCLE_INTERVAL = Duration.ofSeconds(5);
    private static final int MAX_GROUPS_PER_REQUEST = 500;

    /** Rewriting everything repairs a deleted topic, and a former leader's late write. */
    private static final Duration REWRITE_INTERVAL = Duration.ofMinutes(5);

    /** What the writer uses of its worker. */
    public record Context(
            String site,
            ObservableValue<MirrorConfig> config,
            KafkaClients clients,
            Admin admin,
            Membership membership,
            ObservableValue<TopicCatalog> catalog,
            InternalTopics internalTopics,
            Supplier<Future<SiteStatus>> status,
            ProblemRegistry problems) {}

    private final BackgroundThread thread = new BackgroundThread("compatibility-topics");
    private final Map<String, Map<TopicPartition, OffsetAndMetadata>> writtenPositions = new HashMap<>();
    private final Set<String> existingTopics = new HashSet<>();
    private final Context context;
    private @Nullable KafkaProducer<byte[], byte[]> producer;
    private long rewriteNanos = System.nanoTime();

    private CompatibilityTopics(Context context) {
        this.context = context;
    }

    /** Starts the thread, which does nothing unless {@code migration.compatibility-topics} is set. */
    public static CompatibilityTopics start(Context context) {
        CompatibilityTopics topics = new CompatibilityTopics(context);
        topics.thread.start(topics::runCycle, topics::reportFailure);
        return topics;
    }

    @Override
    public void close() {
        thread.close();
    }

    private void runCycle() {
        try {
            TimeUnit.NANOSECONDS.sleep(CYCLE_INTERVAL.toNanos());
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        }
        boolean enabled = context.config().get().migration().compatibilityTopics()
                && context.membership().isLeaderOf(context.site())
                && context.catalog().get().loaded();
        if (!enabled || System.nanoTime() - rewriteNanos > REWRITE_INTERVAL.toNanos()) {
            rewriteNanos = System.nanoTime();
            writtenPositions.clear();
        }
        try {
            if (enabled) {
                writeHeartbeats();
                writeCheckpoints();
            }
            context.problems().clear(PROBLEM_KIND, context.site());
        } finally {
            closeProducer();
        }
    }

    private void writeHeartbeats() {
        long nowMs = System.currentTimeMillis();
        SiteStatus status = getResult(context.status().get());
        if (status.workers().stream().allMatch(SiteStatus.Worker::reachable)) {
            sendRecords(status.flows().stream()
                    .filter(SiteStatus.Flow::hasKnownLag)
                    .filter(flow -> flow.activePartitionCount() > 0)
                    .map(flow ->
                            MirrorMakerRecords.createHeartbeat(flow.origin(), context.site(), nowMs - flow.lagMs()))
                    .toList());
        }
    }

    private void writeCheckpoints() {
        List<String> groups =
                getResult(context.admin()
                                .listGroups(ListGroupsOptions.forConsumerGroups())
                                .valid())
                        .stream()
                        .map(GroupListing::groupId)
                        .distinct()
                        .filter(context.config().get().groups()::isIncluded)
                        .toList();
        for (int index = 0; index < groups.size(); index += MAX_GROUPS_PER_REQUEST) {
            writeGroupCheckpoints(groups.subList(index, Math.min(groups.size(), index + MAX_GROUPS_PER_REQUEST)));
        }
    }

    private void writeGroupCheckpoints(List<String> groups) {
        Map<String, RemoteTopic> copies = context.catalog().get().remoteTopics();
        Map<String, ListConsumerGroupOffsetsSpec> specs =
                groups.stream().collect(Collectors.toMap(group -> group, group -> new ListConsumerGroupOffsetsSpec()));
        List<ProducerRecord<byte[], byte[]>> records = new ArrayList<>();
        getResult(context.admin().listConsumerGroupOffsets(specs).all()).forEach((group, positions) -> {
            Map<TopicPartition, OffsetAndMetadata> written =
                    writtenPositions.computeIfAbsent(group, unused -> new HashMap<>());
            positions.forEach((partition, position) -> {
                RemoteTopic copy = copies.get(partition.topic());
                if (copy != null && position != null && !position.equals(written.put(partition, position))) {
                    records.add(
                            MirrorMakerRecords.createCheckpoint(copy.origin().site(), group, partition, position));
                }
            });
        });
        sendRecords(records);
    }

    private void sendRecords(List<ProducerRecord<byte[], byte[]>> records) {
        List<Future<RecordMetadata>> results = new ArrayList<>();
        for (ProducerRecord<byte[], byte[]> record : records) {
            if (existingTopics.add(record.topic())) {
                getResult(context.internalTopics().ensureUnprefixedTopic(record.topic(), 1, Map.of()));
            }
            Future<RecordMetadata> result = getProducer().send(record);
            if (result.isDone()) {
                // After a timeout, every further send would block for the timeout too.
                getResult(result);
            }
            results.add(result);
        }
        results.forEach(result -> getResult(result));
    }

    private KafkaProducer<byte[], byte[]> getProducer() {
        if (producer == null) {
            Map<String, Object> properties = context.clients().createProperties("compatibility-topics");
            properties.put(ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG, false);
            properties.put(ProducerConfig.MAX_IN_FLIGHT_REQUESTS_PER_CONNECTION, 1);
            properties.put(ProducerConfig.BATCH_SIZE_CONFIG, 256 << 10);
            producer = context.clients().createProducer(properties, new ByteArraySerializer());
        }
        return producer;
    }

    /** A producer lasts one cycle, because an idle one would auto-create a deleted topic without compaction. */
    private void closeProducer() {
        KafkaProducer<byte[], byte[]> openProducer = producer;
        producer = null;
        existingTopics.clear();
        if (openProducer != null) {
            openProducer.close(Duration.ZERO);
        }
    }

    private void reportFailure(KafkaException failure) {
        writtenPositions.clear();
        context.problems()
                .report(
                        PROBLEM_KIND,
                        context.site(),
                        "MirrorMaker 2's checkpoint and heartbeat topics are not updated: " + failure,
                        "Check the brokers and the workers' permissions; the operation is retried.");
    }
}
