package io.sitemirror.testbed.load;

import io.sitemirror.testbed.checker.HistoryChecker;
import io.sitemirror.testbed.checker.PartitionHistory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** The settings, controls and counters that all clients of one workload share. */
final class LoadContext {
    private static final int MIN_READ_INTERVAL_MS = 100;
    private static final int MAX_READ_INTERVAL_MS = 1_000;
    private static final int PARTITIONS_PER_INTERVAL_MS = 3;

    final LoadOptions options;
    final RunClock clock;
    final HistoryChecker checker;
    final List<TransactionTimes> transactionTimes;
    final ClientThreads threads = new ClientThreads();
    final LongAdder scheduledRecords = new LongAdder();
    final LongAdder savedRecords = new LongAdder();
    final LongAdder payloadBytes = new LongAdder();
    final LongAdder scheduledCommits = new LongAdder();
    final LongAdder savedCommits = new LongAdder();
    final LongAdder changedPositions = new LongAdder();

    volatile boolean closed;
    volatile boolean finishing;
    volatile boolean producersPaused;
    volatile boolean readersPaused;
    volatile boolean preciseLag;
    volatile boolean commitsPaused;
    volatile boolean processingDelaysRemoved;
    volatile int processingDelayMs;

    private final List<String> bootstrapServers;

    LoadContext(LoadOptions options, Map<String, String> sites, RunClock clock) {
        this.options = options;
        this.clock = clock;
        checker = new HistoryChecker(List.copyOf(sites.keySet()));
        if (options.hasExpiringProducers()) {
            checker.expectProducerRetries();
        }
        transactionTimes =
                Stream.generate(TransactionTimes::new).limit(sites.size()).toList();
        bootstrapServers = List.copyOf(sites.values());
    }

    boolean isCommitting(int site) {
        return !commitsPaused && !checker.getOutages().isDark(site);
    }

    /** Returns whether stock clients write and read {@code partition}. They cost too much CPU time for all but the first topic. */
    boolean usesStockClients(PartitionHistory partition) {
        return partition.getId() % options.getPartitionCount() < LoadOptions.PARTITIONS_PER_TOPIC;
    }

    /**
     * Returns the time until a reader's next fetch. Client and broker pay for each partition that has data in a fetch, so the
     * interval grows with the partition count.
     *
     * @param measuresLag whether the reader's results decide the lag of a copy
     * @param phase the offset of the reader's fetches, as a fraction of the interval
     */
    long getReadDelayMs(boolean measuresLag, int intervalFactor, double phase) {
        int scaledMs = Math.min(MAX_READ_INTERVAL_MS, options.getPartitionCount() / PARTITIONS_PER_INTERVAL_MS);
        int intervalMs = intervalFactor * Math.max(MIN_READ_INTERVAL_MS, preciseLag && measuresLag ? 0 : scaledMs);
        return intervalMs - (clock.getTimeMs() + (long) (phase * intervalMs)) % intervalMs;
    }

    int getSiteCount() {
        return bootstrapServers.size();
    }

    List<PartitionHistory> getPartitionsByOrigin(IntPredicate originFilter) {
        return checker.getPartitions().stream()
                .filter(partition -> originFilter.test(partition.getOrigin()))
                .toList();
    }

    Map<String, Object> createClientProperties(int site, String name) {
        Map<String, Object> properties = new HashMap<>();
        properties.put(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, bootstrapServers.get(site));
        properties.put(CommonClientConfigs.CLIENT_ID_CONFIG, options.createName(name, site));
        properties.put(CommonClientConfigs.METRIC_REPORTER_CLASSES_CONFIG, "");
        properties.put(CommonClientConfigs.ENABLE_METRICS_PUSH_CONFIG, false);
        properties.put(CommonClientConfigs.RECONNECT_BACKOFF_MAX_MS_CONFIG, 500);
        properties.put(CommonClientConfigs.RECEIVE_BUFFER_CONFIG, -1);
        properties.put(CommonClientConfigs.SEND_BUFFER_CONFIG, -1);
        // Once a paused broker's accept queue is full, connection attempts hang instead of requests.
        options.getRequestTimeout()
                .ifPresent(timeout -> List.of(
                                CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG,
                                CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG,
                                CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MAX_MS_CONFIG)
                        .forEach(key -> properties.put(key, (int) timeout.toMillis())));
        return properties;
    }

    <T> T getResult(KafkaFuture<T> future, String operation, int site) throws InterruptedException {
        try {
            return future.get();
        } catch (ExecutionException e) {
            String advice = e.getCause() instanceof TopicExistsException ? " Use another --prefix." : "";
            throw new IllegalStateException(
                    "Cannot " + operation + " at " + checker.getSites().get(site) + ": " + e.getMessage() + advice, e);
        }
    }

    /** Returns the pattern that matches the topics of {@code topicPattern} and their copies. */
    Pattern createSubscription(String topicPattern) {
        return Pattern.compile("((" + String.join("|", checker.getSites()) + ")\\.)?" + topicPattern);
    }

    KafkaConsumer<byte[], byte[]> createConsumer(int site, String name, Map<String, Object> overrides) {
        Map<String, Object> properties = createClientProperties(site, name);
        properties.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
        properties.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
        properties.putAll(overrides);
        return new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
    }
}
