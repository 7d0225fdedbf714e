package io.sitemirror.testbed.load;

import io.sitemirror.testbed.checker.PartitionHistory;
import io.sitemirror.worker.kafka.BrokerClient;
import io.sitemirror.worker.kafka.ConnectionRange;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/**
 * Reads partitions of one site for the checker, each record once and into reused buffers. It starts a round of fetches at the
 * intervals of a {@link LogReader}, and fetches a partition again at once until it has reached the end of its log.
 */
final class FetchReader {
    /** The event loop reuses response buffers of up to 4 MiB. */
    private static final int MAX_FETCH_BYTES = 3 << 20;

    private static final int MAX_PARTITION_BYTES = 1 << 20;

    private record PartitionKey(Uuid topicId, int partition) {}

    private static final class Entry {
        final FetchCursor cursor;

        /** Waits for a request or a response. */
        boolean queued;

        /** Has reached the end of its log in this round. */
        boolean complete = true;

        Entry(FetchCursor cursor) {
            this.cursor = cursor;
        }
    }

    private final Map<Integer, List<Entry>> queuesByBroker = new HashMap<>();
    private final Set<Integer> busyBrokerIds = new HashSet<>();
    private final BufferSupplier decompressionBuffers = BufferSupplier.create();
    private final LoadContext context;
    private final KafkaEventLoop eventLoop;
    private final BrokerClient brokers;
    private final int connectionIndex;
    private final List<Entry> entries;
    private final boolean hasCopies;
    private final double phase;
    private int roundStartMs;

    /**
     * Creates a reader, which {@link #startRound} starts on {@code eventLoop}.
     *
     * @param readerIndex differs among the readers of {@code eventLoop}
     * @param phase from 0 to 1; staggers the rounds of a site's readers
     */
    FetchReader(
            LoadContext context,
            int site,
            List<PartitionHistory> partitions,
            KafkaEventLoop eventLoop,
            int readerIndex,
            double phase) {
        this.context = context;
        this.eventLoop = eventLoop;
        this.phase = phase;
        brokers = eventLoop.getBrokerClient();
        connectionIndex = ConnectionRange.INDEX_COUNT + readerIndex;
        hasCopies = partitions.stream().anyMatch(partition -> partition.getOrigin() != site);
        entries = partitions.stream()
                .map(partition ->
                        new Entry(new FetchCursor(context.checker, partition, site, context.clock.getTimeMs())))
                .toList();
    }

    void startRound() {
        if (!context.readersPaused) {
            for (Entry entry : entries) {
                if (!entry.complete) {
                    entry.cursor.recordOverdueRead(roundStartMs);
                }
                entry.complete = false;
                if (!entry.queued) {
                    queueEntry(entry);
                }
            }
            List.copyOf(queuesByBroker.keySet()).forEach(this::sendFetch);
        }
        roundStartMs = context.clock.getTimeMs();
        eventLoop.schedule(Duration.ofMillis(context.getReadDelayMs(hasCopies, 1, phase)), this::startRound);
    }

    private void queueEntry(Entry entry) {
        TopicPartition partition = entry.cursor.getTopicPartition();
        brokers.getMetadata().addTopic(partition.topic());
        Optional<Node> leader = brokers.getMetadata().currentLeader(partition).leader;
        if (leader.isPresent()) {
            entry.queued = true;
            getQueue(leader.get().id()).add(entry);
        } else {
            brokers.getMetadata().requestUpdate(false);
        }
    }

    private List<Entry> getQueue(int brokerId) {
        return queuesByBroker.computeIfAbsent(brokerId, unused -> new ArrayList<>());
    }

    private void sendFetch(int brokerId) {
        if (!queuesByBroker.containsKey(brokerId) || !busyBrokerIds.add(brokerId)) {
            return;
        }
        FetchRequestData request = new FetchRequestData()
                .setIsolationLevel(IsolationLevel.READ_COMMITTED.id())
                .setMaxBytes(MAX_FETCH_BYTES);
        Map<PartitionKey, Entry> requestedEntries = new HashMap<>();
        Map<String, Uuid> topicIds = brokers.getMetadata().topicIds();
        List<FetchTopic> topics = request.topics();
        for (Entry entry : queuesByBroker.remove(brokerId)) {
            TopicPartition partition = entry.cursor.getTopicPartition();
            Uuid topicId = topicIds.get(partition.topic());
            if (topicId == null) {
                entry.queued = false;
                continue;
            }
            if (topics.isEmpty() || !topics.get(topics.size() - 1).topicId().equals(topicId)) {
                topics.add(new FetchTopic().setTopicId(topicId));
            }
            topics.get(topics.size() - 1)
                    .partitions()
                    .add(new FetchPartition()
                            .setPartition(partition.partition())
                            .setFetchOffset(entry.cursor.getOffset())
                            .setPartitionMaxBytes(MAX_PARTITION_BYTES));
            requestedEntries.put(new PartitionKey(topicId, partition.partition()), entry);
        }
        int sentMs = context.clock.getTimeMs();
        brokers.send(
                brokerId,
                connectionIndex,
                new FetchRequest.SimpleBuilder(request),
                (FetchResponse response) -> {
                    applyResponse(brokerId, response.data(), requestedEntries, sentMs);
                    finishFetch(brokerId, requestedEntries);
                },
                failure -> finishFetch(brokerId, requestedEntries));
    }

    /** Removes the entries with a result from {@code requestedEntries}, and queues those that have further records. */
    private void applyResponse(
            int brokerId, FetchResponseData response, Map<PartitionKey, Entry> requestedEntries, int sentMs) {
        List<Entry> unservedEntries = new ArrayList<>();
        List<Entry> servedEntries = new ArrayList<>();
        MemoryRecords anyRecords = null;
        for (var topic : response.responses()) {
            for (PartitionData data : topic.partitions()) {
                if (data.errorCode() != Errors.NONE.code()) {
                    brokers.getMetadata().requestUpdate(false);
                    continue;
                }
                Entry entry = requestedEntries.remove(new PartitionKey(topic.topicId(), data.partitionIndex()));
                if (entry == null) {
                    continue;
                }
                if (data.records() instanceof MemoryRecords records && records.sizeInBytes() > 0) {
                    anyRecords = records;
                }
                long previousOffset = entry.cursor.getOffset();
                entry.complete = entry.cursor.applyFetch(data, sentMs, decompressionBuffers);
                entry.queued = false;
                if (!entry.complete) {
                    (entry.cursor.getOffset() == previousOffset ? unservedEntries : servedEntries).add(entry);
                }
            }
        }
        if (anyRecords != null) {
            // All records of a response are slices of one buffer.
            brokers.getBuffers().release(anyRecords.buffer());
            unservedEntries.addAll(servedEntries);
            for (Entry entry : unservedEntries) {
                entry.queued = true;
                getQueue(brokerId).add(entry);
            }
        }
    }

    /** Leaves {@code failedEntries} to the next round. */
    private void finishFetch(int brokerId, Map<PartitionKey, Entry> failedEntries) {
        failedEntries.values().forEach(entry -> entry.queued = false);
        busyBrokerIds.remove(brokerId);
        sendFetch(brokerId);
    }
}
