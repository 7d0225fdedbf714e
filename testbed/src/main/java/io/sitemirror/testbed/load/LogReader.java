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
 * Reads partitions of one site with a stock consumer, for the checker.
 *
 * <p>A consumer scans all its partitions after each socket read, and a broker for each fetch. The partitions are
 * therefore divided among several readers that fetch at intervals, and a separate reader measures lag on a sample of
 * partitions without waiting.
 */
final class LogReader implements ClientTask {
    private static final int PROBED_PARTITIONS_PER_FLOW = 50;
    private static final int MAX_PARTITIONS_PER_READER = 600;
    private static final int MAX_FETCH_BYTES = 4 << 20;
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

    enum Mode {
        COMMITTED(IsolationLevel.READ_COMMITTED, 100),
        UNCOMMITTED(IsolationLevel.READ_UNCOMMITTED, 400),
        LAG_PROBE(IsolationLevel.READ_COMMITTED, 0);

        private final IsolationLevel isolation;
        private final int fetchIntervalMs;

        Mode(IsolationLevel isolation, int fetchIntervalMs) {
            this.isolation = isolation;
            this.fetchIntervalMs = fetchIntervalMs;
        }
    }

    private final LoadContext context;
    private final int site;
    private final Mode mode;
    private final Map<TopicPartition, PartitionHistory> partitions;

    private LogReader(LoadContext context, int site, Mode mode, List<PartitionHistory> selection) {
        this.context = context;
        this.site = site;
        this.mode = mode;
        partitions = selection.stream()
                .collect(Collectors.toMap(partition -> partition.getTopicPartition(site), Function.identity()));
    }

    static List<LogReader> createReaders(LoadContext context, int site, Mode mode) {
        List<PartitionHistory> selection = switch (mode) {
            case COMMITTED -> context.checker.getPartitions();
            case UNCOMMITTED -> context.getPartitionsByOrigin(origin -> origin != site);
            case LAG_PROBE -> sampleCopies(context, site);
        };
        List<LogReader> readers = new ArrayList<>();
        for (int start = 0; start < selection.size(); start += MAX_PARTITIONS_PER_READER) {
            readers.add(new LogReader(
                    context,
                    site,
                    mode,
                    selection.subList(start, Math.min(selection.size(), start + MAX_PARTITIONS_PER_READER))));
        }
        return readers;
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
                int startMs = context.clock.getTimeMs();
                long byteCount = recordReads(consumer.poll(POLL_TIMEOUT));
                int remainingMs = startMs + mode.fetchIntervalMs - context.clock.getTimeMs();
                if (byteCount < MAX_FETCH_BYTES / 8 && remainingMs > 0) {
                    Thread.sleep(remainingMs);
                }
            }
        } finally {
            consumer.close(CloseOptions.timeout(Duration.ZERO));
        }
    }

    /** Returns the size of the records' values. */
    private long recordReads(ConsumerRecords<byte[], byte[]> records) {
        int nowMs = context.clock.getTimeMs();
        long byteCount = 0;
        for (TopicPartition topicPartition : records.partitions()) {
            PartitionHistory partition = getPartition(topicPartition);
            for (ConsumerRecord<byte[], byte[]> record : records.records(topicPartition)) {
                byteCount += record.serializedValueSize();
                if (mode != Mode.LAG_PROBE) {
                    context.checker.recordRead(partition, site, mode.isolation, record, nowMs);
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
