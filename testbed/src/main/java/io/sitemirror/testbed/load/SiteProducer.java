package io.sitemirror.testbed.load;

import io.sitemirror.testbed.checker.EventId;
import io.sitemirror.testbed.checker.OutageLog;
import io.sitemirror.testbed.checker.PartitionHistory;
import io.sitemirror.worker.kafka.KafkaClients;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * Writes one site's records, and retries until the outcome of each write is known. A stock producer writes the first topic, and
 * all topics if the load has transactions or expiring producers. A {@link BatchProducer} writes the others.
 */
final class SiteProducer implements ClientTask {
    private static final int MIN_TICK_MS = 10;
    private static final int MAX_TICK_MS = 50;
    private static final int RECORDS_PER_TICK = 15;
    private static final int TRANSACTION_MS = 100;
    private static final int COMMITS_PER_ABORT = 10;
    private static final int ABORTED_RECORD_COUNT = 20;

    /** Records that are overdue by more than this are dropped, which shows as a load that was not sustained. */
    private static final int MAX_SCHEDULE_DELAY_S = 2;

    /** Writing continues this long into a site's outage, so that the failure interrupts writes. */
    private static final int OUTAGE_DETECTION_MS = 500;

    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(30);

    private final class Write implements Callback {
        private final int partitionIndex;
        private final int sequence;
        private final int payloadSize;
        private final int sentMs = context.clock.getTimeMs();
        private volatile long offset;

        Write(int partitionIndex, int sequence, int payloadSize) {
            this.partitionIndex = partitionIndex;
            this.sequence = sequence;
            this.payloadSize = payloadSize;
        }

        @Override
        public void onCompletion(RecordMetadata metadata, @Nullable Exception failure) {
            if (failure != null) {
                partitions.get(partitionIndex).recordWriteFailure(failure, context.clock.getTimeMs());
                return;
            }
            offset = metadata.offset();
            if (!transactional) {
                acknowledge();
            }
        }

        void acknowledge() {
            partitions.get(partitionIndex).recordAcknowledgement(sequence, offset, sentMs, context.clock.getTimeMs());
            context.savedRecords.increment();
            context.payloadBytes.add(payloadSize);
        }
    }

    private final LoadContext context;
    private final int site;
    private final boolean transactional;
    private final List<PartitionHistory> partitions;
    private final int[] nextSequences;
    private final RecordGenerator generator;
    private final KafkaProducer<byte[], byte[]> producer;
    private final @Nullable BatchProducer batchProducer;
    private final List<Write> uncommittedWrites = new ArrayList<>();
    private long transactionCount;

    SiteProducer(LoadContext context, int site, KafkaClients clients) {
        this.context = context;
        this.site = site;
        transactional = context.options.isTransactional();
        partitions = context.getPartitionsByOrigin(origin -> origin == site);
        nextSequences = new int[partitions.size()];
        generator = new RecordGenerator(context.options, site);
        Map<String, Object> properties = context.createClientProperties(site, "producer");
        properties.put(ProducerConfig.COMPRESSION_TYPE_CONFIG, context.options.getCodec());
        properties.put(ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG, Integer.MAX_VALUE);
        properties.put(ProducerConfig.MAX_BLOCK_MS_CONFIG, Integer.MAX_VALUE);
        properties.put(ProducerConfig.METADATA_MAX_IDLE_CONFIG, Integer.MAX_VALUE);
        // A request carries one batch per partition, so the default of 16 KiB would throttle the busiest partition.
        properties.put(
                ProducerConfig.BATCH_SIZE_CONFIG,
                context.options.hasHotPartition() || partitions.size() <= 100 ? 256 << 10 : 64 << 10);
        properties.put(ProducerConfig.BUFFER_MEMORY_CONFIG, 256L << 20);
        properties.put(ProducerConfig.MAX_REQUEST_SIZE_CONFIG, 8 << 20);
        if (context.options.hasExpiringProducers()) {
            // A broker that has forgotten the producer would accept a batch before the retry of its predecessor.
            properties.put(ProducerConfig.MAX_IN_FLIGHT_REQUESTS_PER_CONNECTION, 1);
        }
        if (transactional) {
            properties.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, context.options.createName("producer", site));
            // The brokers' maximum, so that a transaction outlasts an outage of its site.
            properties.put(ProducerConfig.TRANSACTION_TIMEOUT_CONFIG, 900_000);
        }
        producer = new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
        Set<String> batchTopics = getTopics(false);
        batchProducer = batchTopics.isEmpty()
                ? null
                : BatchProducer.start(
                        context.threads.startEventLoop("batch-producer-" + site, clients),
                        context.options.getCodec(),
                        batchTopics);
    }

    @Override
    public void run() throws InterruptedException {
        try {
            getTopics(true).forEach(producer::partitionsFor);
            if (transactional) {
                producer.initTransactions();
            }
            if (site == 0 || !context.options.hasSingleOrigin()) {
                sendScheduledRecords();
            }
            commitTransaction();
        } finally {
            try {
                if (batchProducer != null) {
                    batchProducer.close(context.closed ? Duration.ZERO : CLOSE_TIMEOUT);
                }
            } finally {
                producer.close(context.closed ? Duration.ZERO : CLOSE_TIMEOUT);
            }
        }
    }

    private boolean usesStockProducer(PartitionHistory partition) {
        return transactional || context.options.hasExpiringProducers() || context.usesStockClients(partition);
    }

    private Set<String> getTopics(boolean ofStockProducer) {
        return partitions.stream()
                .filter(partition -> usesStockProducer(partition) == ofStockProducer)
                .map(partition -> partition.getTopicPartition(site).topic())
                .collect(Collectors.toSet());
    }

    private void sendScheduledRecords() throws InterruptedException {
        double recordRate = context.options.getRecordRate();
        BurstSchedule schedule = new BurstSchedule(
                recordRate, context.options.createRandom("bursts", site).nextLong());
        long tickMs = Math.max(MIN_TICK_MS, Math.min(MAX_TICK_MS, (long) (RECORDS_PER_TICK * 1e3 / recordRate)));
        long maxDueCount = 1 + (long) (MAX_SCHEDULE_DELAY_S * recordRate);
        long scheduledCount = schedule.getRecordCountAt(context.clock.getTimeMs());
        while (!context.finishing) {
            int nowMs = context.clock.getTimeMs();
            long dueCount = schedule.getRecordCountAt(nowMs) - scheduledCount;
            scheduledCount += dueCount;
            int darkMs = nowMs - context.checker.getOutages().getBeginMs(OutageLog.Kind.SITE, site);
            if (!context.producersPaused && darkMs < OUTAGE_DETECTION_MS) {
                context.scheduledRecords.add(dueCount);
                for (long count = Math.min(dueCount, maxDueCount); count > 0; count--) {
                    sendCommittedRecord();
                }
            }
            if (!uncommittedWrites.isEmpty() && nowMs - uncommittedWrites.get(0).sentMs >= TRANSACTION_MS) {
                commitTransaction();
            }
            Thread.sleep(tickMs);
        }
    }

    private void sendCommittedRecord() throws InterruptedException {
        if (transactional && uncommittedWrites.isEmpty()) {
            producer.beginTransaction();
        }
        Write write = sendRecord(false);
        if (transactional) {
            uncommittedWrites.add(write);
        }
    }

    private Write sendRecord(boolean aborted) throws InterruptedException {
        int keyRank = generator.drawKeyRank();
        int index = generator.selectPartitionIndex(keyRank);
        PartitionHistory partition = partitions.get(index);
        EventId id = new EventId(partition.getId(), aborted ? EventId.ABORTED : nextSequences[index]++);
        ProducerRecord<byte[], byte[]> record =
                generator.createRecord(partition.getTopicPartition(site), id, keyRank, System.currentTimeMillis());
        Write write = new Write(index, id.sequence(), RecordGenerator.getPayloadSize(record));
        partition.recordSend(id.sequence());
        if (batchProducer == null || usesStockProducer(partition)) {
            producer.send(record, write);
        } else {
            batchProducer.sendRecord(record, write);
        }
        return write;
    }

    private void commitTransaction() throws InterruptedException {
        if (uncommittedWrites.isEmpty()) {
            return;
        }
        producer.commitTransaction();
        context.transactionTimes
                .get(site)
                .recordTransaction(uncommittedWrites.get(0).sentMs, context.clock.getTimeMs());
        uncommittedWrites.forEach(Write::acknowledge);
        uncommittedWrites.clear();
        if (++transactionCount % COMMITS_PER_ABORT == 0) {
            int beginMs = context.clock.getTimeMs();
            producer.beginTransaction();
            for (int count = 0; count < ABORTED_RECORD_COUNT; count++) {
                sendRecord(true);
            }
            producer.flush();
            producer.abortTransaction();
            context.transactionTimes.get(site).recordTransaction(beginMs, context.clock.getTimeMs());
        }
    }
}
