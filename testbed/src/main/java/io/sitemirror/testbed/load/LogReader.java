package io.sitemirror.testbed.load;

import io.sitemirror.testbed.checker.EventId;
import io.sitemirror.testbed.checker.PartitionHistory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/**
 * Reads partitions of one site with a stock consumer, for the checker: those that no {@link FetchReader} reads, at intervals, or
 * a sample of the copies without waiting, to measure their lag.
 */
final class LogReader implements ClientTask {
    private static final int PROBED_PARTITIONS_PER_FLOW = 50;
    private static final int MAX_FETCH_BYTES = 16 << 20;
    private static final int RECORD_OVERHEAD_BYTES = 130;
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

    enum Mode {
        COMMITTED(IsolationLevel.READ_COMMITTED, 1),
        UNCOMMITTED(IsolationLevel.READ_UNCOMMITTED, 3),
        LAG_PROBE(IsolationLevel.READ_COMMITTED, 0);

        private final IsolationLevel isolation;
        private final int intervalFactor;

        Mode(IsolationLevel isolation, int intervalFactor) {
            this.isolation = isolation;
            this.intervalFactor = intervalFactor;
        }
    }

    private final LoadContext context;
    private final int site;
    private final Mode mode;
    private final Map<TopicPartition, PartitionHistory> partitions;
    private final boolean hasCopies;

    /** When the last poll ended and sent the fetch whose records the next poll returns. */
    private int fetchMs;

    /** The earliest time at which those records can have arrived. */
    private int previousFetchMs;

    private LogReader(LoadContext context, int site, Mode mode, List<PartitionHistory> selection) {
        this.context = context;
        this.site = site;
        this.mode = mode;
        hasCopies = selection.stream().anyMatch(partition -> partition.getOrigin() != site);
        partitions = selection.stream()
                .collect(Collectors.toMap(partition -> partition.getTopicPartition(site), Function.identity()));
    }

    static LogReader create(LoadContext context, int site, Mode mode) {
        List<PartitionHistory> selection = switch (mode) {
            case COMMITTED ->
                context.checker.getPartitions().stream()
                        .filter(context::usesStockClients)
                        .toList();
            case UNCOMMITTED ->
                context.getPartitionsByOrigin(origin -> origin != site).stream()
                        .filter(context::usesStockClients)
                        .toList();
            case LAG_PROBE -> sampleCopies(context, site);
        };
        return new LogReader(context, site, mode, selection);
    }

    @Override
    public void run() throws InterruptedException {
        KafkaConsumer<byte[], byte[]> consumer = context.createConsumer(
                site,
                "reader-" + mode,
                Map.of(
                        ConsumerConfig.ISOLATION_LEVEL_CONFIG,
                        mode.isolation.toString(),
                        ConsumerConfig.AUTO_OFFSET_RESET_CONFIG,
                        mode == Mode.LAG_PROBE ? "latest" : "earliest",
                        ConsumerConfig.MAX_POLL_RECORDS_CONFIG,
                        Integer.MAX_VALUE,
                        ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG,
                        MAX_FETCH_BYTES,
                        ConsumerConfig.FETCH_MAX_BYTES_CONFIG,
                        MAX_FETCH_BYTES));
        try {
            consumer.assign(partitions.keySet());
            while (!context.closed) {
                if (context.readersPaused) {
                    Thread.sleep(POLL_TIMEOUT.toMillis());
                    continue;
                }
                ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL_TIMEOUT);
                int nowMs = context.clock.getTimeMs();
                boolean fetchFull = recordReads(records, nowMs) > MAX_FETCH_BYTES * 0.8;
                previousFetchMs = fetchMs;
                fetchMs = nowMs;
                if (!fetchFull && mode != Mode.LAG_PROBE) {
                    Thread.sleep(context.getReadDelayMs(mode == Mode.COMMITTED && hasCopies, mode.intervalFactor, 0));
                }
            }
        } finally {
            consumer.close(CloseOptions.timeout(Duration.ZERO));
        }
    }

    /** Returns the approximate size of the fetch response. */
    private long recordReads(ConsumerRecords<byte[], byte[]> records, int nowMs) {
        long byteCount = 0;
        for (TopicPartition topicPartition : records.partitions()) {
            PartitionHistory partition = getPartition(topicPartition);
            for (ConsumerRecord<byte[], byte[]> record : records.records(topicPartition)) {
                byteCount += record.serializedValueSize() + RECORD_OVERHEAD_BYTES;
                if (mode != Mode.LAG_PROBE) {
                    context.checker.recordRead(partition, site, mode.isolation, record, previousFetchMs);
                    continue;
                }
                EventId id = EventId.readFrom(record);
                if (id != null) {
                    partition.recordLagProbe(site, id.sequence(), nowMs);
                }
            }
        }
        if (mode == Mode.COMMITTED) {
            records.nextOffsets()
                    .forEach((topicPartition, next) ->
                            getPartition(topicPartition).recordReadOffset(site, next.offset()));
            partitions.values().forEach(partition -> partition.recordReadTime(site, fetchMs));
        }
        return byteCount;
    }

    private PartitionHistory getPartition(TopicPartition topicPartition) {
        return Objects.requireNonNull(partitions.get(topicPartition));
    }

    private static List<PartitionHistory> sampleCopies(LoadContext context, int site) {
        List<PartitionHistory> copies = new ArrayList<>(context.getPartitionsByOrigin(origin -> origin != site));
        Collections.shuffle(
                copies, new Random(context.options.createRandom("probes", site).nextLong()));
        int partitionCount = context.options.getPartitionCount();
        int[] sampleSizes = new int[context.getSiteCount()];
        List<PartitionHistory> sample = new ArrayList<>();
        for (PartitionHistory copy : copies) {
            boolean hot = context.options.hasHotPartition() && copy.getId() % partitionCount == 0;
            if (sampleSizes[copy.getOrigin()]++ < PROBED_PARTITIONS_PER_FLOW || hot) {
                sample.add(copy);
            }
        }
        return sample;
    }
}
