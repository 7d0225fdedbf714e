package io.sitemirror.testbed.load;

import io.sitemirror.testbed.checker.MoveHistory;
import io.sitemirror.testbed.checker.MoveHistory.Partition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.GroupProtocol;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/** A group with its own topics, whose consumers a scenario starts and stops. One thread at a time may call the methods. */
public final class ScriptedGroup implements AutoCloseable {
    private final LoadContext context;
    private final List<SiteClients> sites;
    private final String groupId;
    private final MoveHistory history;
    private final ScriptedTopics topics;
    private final List<ScriptedConsumer> consumers = new ArrayList<>();

    ScriptedGroup(LoadContext context, List<SiteClients> sites, String groupId) {
        this.context = context;
        this.sites = sites;
        this.groupId = groupId;
        history = context.checker.createMoveHistory(groupId);
        topics = new ScriptedTopics(context, sites, history, groupId);
    }

    public ScriptedTopics getTopics() {
        return topics;
    }

    public MoveHistory getHistory() {
        return history;
    }

    /** Returns another group on this one's topics. */
    public AdminGroup createAdminGroup(String suffix) {
        return new AdminGroup(context, sites, topics, groupId + "-" + suffix);
    }

    /** After the group's first consumer the default reset policy applies, so that a missing position skips records. */
    public ScriptedConsumer startConsumer(int site, GroupProtocol protocol) {
        String resetPolicy = consumers.isEmpty() ? "earliest" : "latest";
        ScriptedConsumer consumer = new ScriptedConsumer(context, history, topics, site);
        consumers.add(consumer);
        history.recordStart(site, context.clock.getTimeMs());
        context.threads.startThread(groupId, () -> consumer.consume(groupId, protocol, resetPolicy));
        return consumer;
    }

    /** Returns whether every site has a position for each partition. */
    public boolean hasAllPositions() {
        return IntStream.range(0, sites.size())
                .allMatch(site -> fetchOffsets(site)
                        .filter(offsets -> offsets.keySet()
                                .containsAll(topics.mapPartitions(site).keySet()))
                        .isPresent());
    }

    /**
     * Returns a condition that holds once no position at {@code site} is below the commits that are due there now. A
     * partition without a position does not delay it, because the next start must show what a consumer then skips.
     */
    public BooleanSupplier createTranslatedCondition(int site) {
        history.updateDueCounts(site, context.clock.getTimeMs());
        Map<Partition, Integer> dueCounts = new HashMap<>();
        topics.mapPartitions(site)
                .values()
                .forEach(partition -> dueCounts.put(partition, history.getDueCount(partition, site)));
        return () -> {
            fetchOffsets(site)
                    .ifPresent(offsets -> dueCounts
                            .entrySet()
                            .removeIf(due -> checkPosition(due.getKey(), site, offsets, due.getValue())));
            return dueCounts.isEmpty();
        };
    }

    /** Resets the stopped group at {@code site} to {@code recordCount} records, as {@code kafka-consumer-groups.sh} does. */
    public void resetOffsets(int site, int recordCount) throws InterruptedException {
        Map<TopicPartition, Partition> partitions = topics.mapPartitions(site);
        Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
        partitions.forEach((local, partition) ->
                offsets.put(local, new OffsetAndMetadata(topics.getOffset(partition, site, recordCount))));
        context.getResult(
                sites.get(site)
                        .admin()
                        .alterConsumerGroupOffsets(groupId, offsets)
                        .all(),
                "reset " + groupId,
                site);
        partitions
                .values()
                .forEach(partition -> history.recordRewind(partition, site, recordCount, context.clock.getTimeMs()));
    }

    @Override
    public void close() {
        consumers.forEach(ScriptedConsumer::requestStop);
        topics.close();
    }

    private boolean checkPosition(
            Partition partition, int site, Map<TopicPartition, OffsetAndMetadata> offsets, int dueCount) {
        OffsetAndMetadata position = offsets.get(history.getTopicPartition(partition, site));
        if (position == null) {
            return true;
        }
        OptionalInt recordCount = topics.findRecordCount(partition, site, position.offset());
        recordCount.ifPresent(
                count -> history.recordPosition(partition, site, count, dueCount, context.clock.getTimeMs()));
        return recordCount.isPresent() && recordCount.getAsInt() >= dueCount;
    }

    private Optional<Map<TopicPartition, OffsetAndMetadata>> fetchOffsets(int site) {
        return sites.get(site)
                .admin()
                .listConsumerGroupOffsets(groupId)
                .partitionsToOffsetAndMetadata()
                .toCompletionStage()
                .handle((offsets, failure) -> Optional.ofNullable(offsets))
                .toCompletableFuture()
                .join();
    }
}
