package io.sitemirror.testbed.load;

import io.sitemirror.testbed.checker.GatewayHistory;
import io.sitemirror.testbed.launcher.Testbed;
import io.sitemirror.worker.route.SiteSlots;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * Stock Java clients that know only the gateways: an idempotent producer, and groups with {@code auto.offset.reset=latest}
 * that all read its topic. Their timeouts are Kafka's defaults, except that a write waits for a dark site.
 */
public final class GatewayClients implements AutoCloseable {
    public static final String TOPIC = "gateway-orders";

    private static final long GROUP_START_INTERVAL_MS = 100;

    private static final int VALUE_BYTES = 100;
    private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(1);

    /** How a group gets its partitions. */
    public enum Protocol {
        CLASSIC,
        COOPERATIVE,
        KIP_848,
        ASSIGN
    }

    /**
     * The size of the load. Groups use {@code protocols} in turn.
     *
     * @param groupSize the members of each group, which is also the partition count
     */
    public record Options(int groupCount, int groupSize, int recordsPerSecond, List<Protocol> protocols) {
        Protocol getProtocol(int groupIndex) {
            return protocols.get(groupIndex % protocols.size());
        }
    }

    private final ClientThreads threads = new ClientThreads();
    private final List<String> subscribedGroups = new ArrayList<>();
    private final Options options;
    private final GatewayHistory history;
    private final RunClock clock;
    private final KafkaProducer<byte[], byte[]> producer;

    /** Both threads of a KIP-848 member spin until its first heartbeat is answered, so these members join singly, and first. */
    private final Semaphore joinPermit = new Semaphore(1, true);

    private final CountDownLatch pendingJoins;
    private final AtomicInteger sentCount = new AtomicInteger();
    private final AtomicInteger completedCount = new AtomicInteger();
    private volatile boolean writing = true;
    private volatile boolean closed;

    /** Starts all clients. {@link #TOPIC} must exist at the active site. */
    public GatewayClients(
            Options options, String consumerServers, String producerServers, GatewayHistory history, RunClock clock) {
        this.options = options;
        this.history = history;
        this.clock = clock;
        producer = new KafkaProducer<>(
                Map.of("bootstrap.servers", producerServers, "delivery.timeout.ms", 600_000, "max.block.ms", 600_000),
                new ByteArraySerializer(),
                new ByteArraySerializer());
        threads.startThread("gateway-producer", this::writeRecords);
        pendingJoins = new CountDownLatch(options.groupSize()
                * (int) IntStream.range(0, options.groupCount())
                        .filter(groupIndex -> options.getProtocol(groupIndex) == Protocol.KIP_848)
                        .count());
        for (int groupIndex = 0; groupIndex < options.groupCount(); groupIndex++) {
            Protocol protocol = options.getProtocol(groupIndex);
            String groupId = "gateway-" + protocol.name().toLowerCase(Locale.ROOT) + "-" + groupIndex;
            GatewayHistory.Group group = history.addGroup(groupId);
            if (protocol != Protocol.ASSIGN) {
                subscribedGroups.add(groupId);
            }
            long delayMs = groupIndex * GROUP_START_INTERVAL_MS;
            IntStream.range(0, options.groupSize())
                    .forEach(memberIndex -> threads.startThread(groupId + "-" + memberIndex, () -> {
                        if (protocol != Protocol.KIP_848) {
                            pendingJoins.await();
                            Thread.sleep(delayMs);
                        }
                        runMember(createConsumer(consumerServers, groupId, protocol, memberIndex), protocol, group);
                    }));
        }
    }

    /** Returns the IDs of the groups whose members join. */
    public List<String> getSubscribedGroups() {
        return subscribedGroups;
    }

    public int getSentCount() {
        return sentCount.get();
    }

    /** Stops the producer, and returns whether all its writes have completed. */
    public synchronized boolean finishWrites() {
        writing = false;
        return completedCount.get() == sentCount.get();
    }

    /** Throws if a client has ended with an exception. */
    public void checkClients() {
        threads.throwIfFailed();
    }

    /** Reads a site's own topic from its brokers, and returns the numbers of its records. */
    public static BitSet readOrigin(String bootstrapServers) {
        BitSet sequences = new BitSet();
        try (var consumer = new KafkaConsumer<>(
                Map.of(
                        "bootstrap.servers",
                        bootstrapServers,
                        "auto.offset.reset",
                        "earliest",
                        "allow.auto.create.topics",
                        false),
                new ByteArrayDeserializer(),
                new ByteArrayDeserializer())) {
            consumer.assign(consumer.partitionsFor(TOPIC).stream()
                    .map(partition -> new TopicPartition(TOPIC, partition.partition()))
                    .toList());
            Map<TopicPartition, Long> endOffsets = consumer.endOffsets(consumer.assignment());
            while (endOffsets.entrySet().stream().anyMatch(end -> consumer.position(end.getKey()) < end.getValue())) {
                for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofMillis(100))) {
                    int sequence = decodeSequence(record.value());
                    if (sequence >= 0) {
                        sequences.set(sequence);
                    }
                }
            }
        }
        return sequences;
    }

    @Override
    public void close() {
        writing = false;
        closed = true;
        threads.stopThreads();
        producer.close(Duration.ZERO);
    }

    private void writeRecords() throws InterruptedException {
        int startMs = clock.getTimeMs();
        for (int sequence = takeSequence(); sequence >= 0; sequence = takeSequence()) {
            int sentSequence = sequence;
            producer.send(
                    new ProducerRecord<>(TOPIC, sequence % options.groupSize(), null, encodeSequence(sequence)),
                    (metadata, failure) -> {
                        if (!closed) {
                            history.recordWrite(sentSequence, failure, clock.getTimeMs());
                            completedCount.incrementAndGet();
                        }
                    });
            Thread.sleep(
                    Math.max(0, startMs + (sequence + 1) * 1_000L / options.recordsPerSecond() - clock.getTimeMs()));
        }
    }

    /** Returns -1 once the producer is stopped. */
    private synchronized int takeSequence() {
        return writing ? sentCount.getAndIncrement() : -1;
    }

    private static KafkaConsumer<byte[], byte[]> createConsumer(
            String bootstrapServers, String groupId, Protocol protocol, int memberIndex) {
        Map<String, Object> properties = new HashMap<>(Map.of(
                "bootstrap.servers",
                bootstrapServers,
                "group.id",
                groupId,
                "group.protocol",
                protocol == Protocol.KIP_848 ? "consumer" : "classic",
                "auto.offset.reset",
                "latest",
                "metric.reporters",
                ""));
        if (protocol == Protocol.COOPERATIVE) {
            properties.put("partition.assignment.strategy", CooperativeStickyAssignor.class.getName());
        }
        var consumer = new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        if (protocol == Protocol.ASSIGN) {
            consumer.assign(IntStream.range(0, Testbed.SITES.size())
                    .mapToObj(slot -> new TopicPartition(TOPIC, memberIndex * SiteSlots.DEFAULT_SLOT_COUNT + slot))
                    .toList());
        } else {
            consumer.subscribe(List.of(TOPIC));
        }
        return consumer;
    }

    private void runMember(KafkaConsumer<byte[], byte[]> consumer, Protocol protocol, GatewayHistory.Group group)
            throws InterruptedException {
        try {
            if (protocol == Protocol.KIP_848) {
                joinGroup(consumer, group);
            }
            while (!closed) {
                pollRecords(consumer, Duration.ofMillis(500), group);
            }
        } catch (IllegalStateException e) {
            // The command prints only the message, which does not tell a fault of the client from one of the gateway.
            throw new IllegalStateException(ExceptionUtils.getStackTrace(e), e);
        } finally {
            consumer.close(CloseOptions.timeout(CLOSE_TIMEOUT));
        }
    }

    private void joinGroup(KafkaConsumer<byte[], byte[]> consumer, GatewayHistory.Group group)
            throws InterruptedException {
        joinPermit.acquire();
        try {
            while (!closed && consumer.groupMetadata().generationId() <= 0) {
                pollRecords(consumer, Duration.ZERO, group);
                Thread.sleep(10);
            }
        } finally {
            joinPermit.release();
            pendingJoins.countDown();
        }
    }

    private void pollRecords(KafkaConsumer<byte[], byte[]> consumer, Duration timeout, GatewayHistory.Group group) {
        for (ConsumerRecord<byte[], byte[]> record : consumer.poll(timeout)) {
            group.recordDelivery(
                    record.partition() % SiteSlots.DEFAULT_SLOT_COUNT,
                    record.partition() / SiteSlots.DEFAULT_SLOT_COUNT,
                    decodeSequence(record.value()),
                    clock.getTimeMs());
        }
    }

    private static byte[] encodeSequence(int sequence) {
        byte[] value = new byte[VALUE_BYTES];
        new SplittableRandom(sequence).nextBytes(value);
        return ByteBuffer.wrap(value).putInt(sequence).array();
    }

    /** Returns -1 unless {@code value} is one that the producer writes. */
    private static int decodeSequence(byte @Nullable [] value) {
        int sequence = value != null && value.length == VALUE_BYTES
                ? ByteBuffer.wrap(value).getInt()
                : -1;
        return Arrays.equals(value, encodeSequence(sequence)) ? sequence : -1;
    }
}
