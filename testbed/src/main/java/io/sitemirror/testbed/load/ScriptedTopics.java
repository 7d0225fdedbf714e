package io.sitemirror.testbed.load;

import io.sitemirror.testbed.checker.MoveHistory;
import io.sitemirror.testbed.checker.MoveHistory.Partition;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.IntegerSerializer;

/**
 * The topics of one {@link ScriptedGroup}. Each partition gets 10 records/s, whose values are their sequences, and a reader
 * at each site records their arrival. One thread at a time may call the methods.
 */
public final class ScriptedTopics {
    private static final int PARTITION_COUNT = 2;
    private static final Duration INTERVAL = Duration.ofMillis(100);
    /** The time in which all brokers learn of a deletion. A new reader could otherwise still find the old copy. */
    private static final int DELETION_DELAY_MS = 2_000;

    private final LoadContext context;
    private final List<SiteClients> sites;
    private final MoveHistory history;
    private final String name;
    private final Map<Partition, Integer> sentCounts = new ConcurrentHashMap<>();
    private final Map<Integer, Reader> readers = new HashMap<>();
    private final List<Thread> readerThreads = new ArrayList<>();
    private final Set<Integer> producingSites = new HashSet<>();
    private volatile boolean closed;

    ScriptedTopics(LoadContext context, List<SiteClients> sites, MoveHistory history, String name) {
        this.context = context;
        this.sites = sites;
        this.history = history;
        this.name = name;
    }

    static int readSequence(ConsumerRecord<byte[], byte[]> record) {
        return ByteBuffer.wrap(record.value()).getInt();
    }

    /** Creates the topic whose name is the group ID followed by {@code suffix}, which is empty or starts with a hyphen. */
    public void createTopic(int origin, String suffix) throws InterruptedException {
        NewTopic topic = new NewTopic(name + suffix, Optional.of(PARTITION_COUNT), Optional.empty());
        context.getResult(
                sites.get(origin).admin().createTopics(List.of(topic)).all(), "create " + topic.name(), origin);
        startPartitions(origin, topic.name(), PARTITION_COUNT);
    }

    /** Doubles the partitions of the topic without a suffix. */
    public void addPartitions(int origin) throws InterruptedException {
        Map<String, NewPartitions> request = Map.of(name, NewPartitions.increaseTo(2 * PARTITION_COUNT));
        context.getResult(
                sites.get(origin).admin().createPartitions(request).all(), "add partitions to " + name, origin);
        startPartitions(origin, name, 2 * PARTITION_COUNT);
    }

    /** Deletes one copy of the topic without a suffix. */
    public void deleteCopy(int origin, int site) throws InterruptedException {
        String copy =
                history.getTopicPartition(new Partition(origin, name, 0), site).topic();
        stopReaders();
        context.getResult(sites.get(site).admin().deleteTopics(List.of(copy)).all(), "delete " + copy, site);
        mapPartitions(site).forEach((local, partition) -> {
            if (local.topic().equals(copy)) {
                history.recordDeletion(partition, site);
            }
        });
        Thread.sleep(DELETION_DELAY_MS);
        startReaders();
    }

    /** Returns a condition that holds once every site has the records that were sent until now, and {@code extraCount} more. */
    public BooleanSupplier createCopiedCondition(int extraCount) {
        Map<Partition, Integer> counts = getSentCounts();
        return () -> counts.entrySet().stream()
                .allMatch(sent -> IntStream.range(0, sites.size())
                        .allMatch(site -> history.getReadCount(sent.getKey(), site) >= sent.getValue() + extraCount));
    }

    Map<Partition, Integer> getSentCounts() {
        return Map.copyOf(sentCounts);
    }

    /** Returns the origin partitions by their names at {@code site}. */
    Map<TopicPartition, Partition> mapPartitions(int site) {
        return sentCounts.keySet().stream()
                .collect(
                        Collectors.toMap(partition -> history.getTopicPartition(partition, site), Function.identity()));
    }

    /** Returns the offset of a record that the site's reader has received. */
    long getOffset(Partition partition, int site, int sequence) {
        return Objects.requireNonNull(readers.get(site)).getOffsets(partition).get(sequence);
    }

    /** Returns the number of records below {@code offset}, or nothing until the site's reader has reached it. */
    OptionalInt findRecordCount(Partition partition, int site, long offset) {
        List<Long> offsets =
                List.copyOf(Objects.requireNonNull(readers.get(site)).getOffsets(partition));
        return IntStream.range(0, offsets.size())
                .filter(index -> offsets.get(index) >= offset)
                .findFirst();
    }

    void close() {
        closed = true;
    }

    private void startPartitions(int origin, String topic, int partitionCount) throws InterruptedException {
        IntStream.range(0, partitionCount)
                .forEach(index -> sentCounts.putIfAbsent(new Partition(origin, topic, index), 0));
        if (producingSites.add(origin)) {
            context.threads.startThread(name + "-producer", () -> produceRecords(origin));
        }
        stopReaders();
        startReaders();
    }

    private void produceRecords(int origin) throws InterruptedException {
        Map<String, Object> properties = context.createClientProperties(origin, name + "-producer");
        properties.put(ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG, Integer.MAX_VALUE);
        // A new partition that rejects a producer's first batch would accept its second.
        properties.put(ProducerConfig.MAX_IN_FLIGHT_REQUESTS_PER_CONNECTION, 1);
        KafkaProducer<Integer, Integer> producer =
                new KafkaProducer<>(properties, new IntegerSerializer(), new IntegerSerializer());
        try {
            while (!closed && !context.closed) {
                for (Partition partition : List.copyOf(sentCounts.keySet())) {
                    if (partition.origin() == origin) {
                        int sequence = sentCounts.merge(partition, 1, Integer::sum) - 1;
                        // A write that fails shows as a missing record.
                        var unused = producer.send(
                                new ProducerRecord<>(partition.topic(), partition.index(), sequence, sequence));
                    }
                }
                Thread.sleep(INTERVAL.toMillis());
            }
        } finally {
            producer.close(Duration.ZERO);
        }
    }

    private void startReaders() {
        for (int site = 0; site < sites.size(); site++) {
            Reader reader = new Reader(site);
            readers.put(site, reader);
            readerThreads.add(context.threads.startThread(name + "-reader", reader));
        }
    }

    private void stopReaders() throws InterruptedException {
        readers.values().forEach(reader -> reader.stopped = true);
        for (Thread thread : readerThreads) {
            thread.join();
        }
        readerThreads.clear();
    }

    /** Reads, from their start, the partitions that existed at its creation. */
    private final class Reader implements ClientTask {
        private final int site;
        private final Map<Partition, List<Long>> offsets = new ConcurrentHashMap<>();
        private volatile boolean stopped;

        Reader(int site) {
            this.site = site;
        }

        @Override
        public void run() throws InterruptedException {
            Map<TopicPartition, Partition> partitions = mapPartitions(site);
            KafkaConsumer<byte[], byte[]> consumer = context.createConsumer(
                    site, name + "-reader", Map.of(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest"));
            try {
                consumer.assign(partitions.keySet());
                while (!stopped && !closed && !context.closed) {
                    for (ConsumerRecord<byte[], byte[]> record : consumer.poll(INTERVAL)) {
                        Partition partition = Objects.requireNonNull(
                                partitions.get(new TopicPartition(record.topic(), record.partition())));
                        int readCount = getOffsets(partition).size();
                        getOffsets(partition).add(record.offset());
                        history.recordRead(partition, site, readCount, readSequence(record), context.clock.getTimeMs());
                    }
                    history.updateDueCounts(site, context.clock.getTimeMs());
                    Thread.sleep(INTERVAL.toMillis());
                }
            } finally {
                consumer.close(CloseOptions.timeout(Duration.ZERO));
            }
        }

        List<Long> getOffsets(Partition partition) {
            return offsets.computeIfAbsent(partition, unused -> Collections.synchronizedList(new ArrayList<>()));
        }
    }
}
