package io.sitemirror.testbed.gateway;

import io.sitemirror.worker.runtime.DaemonThreads;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** A group of stock consumers that run through a gateway until it is closed, and the values that they receive. */
final class RunningGroup implements AutoCloseable {
    static final int COMMIT_INTERVAL_MS = 500;

    /** Where {@code src/test/clients/run-matrix} has installed the clients that a build lacks, or null. */
    private static final String CLIENT_DIRECTORY = System.getProperty("gateway.clients");

    /** The client and its group protocol. */
    enum Kind {
        CLASSIC(2),
        COOPERATIVE(1),
        KIP_848(2),
        ASSIGN(1),
        KCAT(1),
        LIBRDKAFKA(2),
        LIBRDKAFKA_KIP_848(2),
        KAFKAJS(1),
        SARAMA(1);

        final int memberCount;

        Kind(int memberCount) {
            this.memberCount = memberCount;
        }

        /** CI installs kcat, so there its absence is a failure. */
        boolean isAvailable() {
            return switch (this) {
                case CLASSIC, COOPERATIVE, KIP_848, ASSIGN -> true;
                case KCAT ->
                    "true".equals(System.getenv("CI"))
                            || Stream.of(System.getenv("PATH").split(File.pathSeparator))
                                    .anyMatch(directory -> Files.isExecutable(Path.of(directory, "kcat")));
                default -> CLIENT_DIRECTORY != null;
            };
        }
    }

    private final Map<String, Integer> receiveCounts = new ConcurrentHashMap<>();
    private final AtomicLong maxPauseNanos = new AtomicLong();
    private final List<CompletableFuture<Void>> terminations = new ArrayList<>();
    private final List<Process> processes = new ArrayList<>();
    private final Kind kind;
    private final String bootstrapServers;
    private final String groupId;
    private final String topic;
    private volatile long lastReceiveTimeNanos = System.nanoTime();
    private volatile boolean closed;
    private int reportedRepeatCount;

    /** Starts the members, whose reset policy is {@code latest}. */
    RunningGroup(Kind kind, String bootstrapServers, String groupId, String topic) throws IOException {
        this.kind = kind;
        this.bootstrapServers = bootstrapServers;
        this.groupId = groupId;
        this.topic = topic;
        startMembers(bootstrapServers);
    }

    Kind getKind() {
        return kind;
    }

    void restartMembers() throws IOException {
        close();
        startMembers(bootstrapServers);
    }

    /** Throws if the consumer has failed. */
    Set<String> getValues() {
        for (CompletableFuture<Void> termination : terminations) {
            if (termination.isDone()) {
                termination.join();
                throw new IllegalStateException("A consumer of " + groupId + " has ended");
            }
        }
        return receiveCounts.keySet();
    }

    int getRepeatCount() {
        return receiveCounts.values().stream().mapToInt(count -> count - 1).sum();
    }

    /** Returns the repeats since the previous call. */
    int takeRepeatCount() {
        int previousCount = reportedRepeatCount;
        reportedRepeatCount = getRepeatCount();
        return reportedRepeatCount - previousCount;
    }

    List<String> listRepeatedValues() {
        return receiveCounts.entrySet().stream()
                .filter(entry -> entry.getValue() > 1)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns the longest time without a record since the previous call. */
    Duration takeMaxPause() {
        return Duration.ofNanos(maxPauseNanos.getAndSet(0));
    }

    @Override
    public String toString() {
        return groupId;
    }

    @Override
    public void close() {
        closed = true;
        if (kind == Kind.KCAT) {
            // After SIGTERM, kcat commits the record of its last poll without printing it.
            processes.forEach(process -> process.toHandle().destroyForcibly());
        }
        processes.forEach(process -> process.toHandle().destroy());
        for (Process process : processes) {
            process.onExit()
                    .completeOnTimeout(process, 5, TimeUnit.SECONDS)
                    .join()
                    .toHandle()
                    .destroyForcibly();
        }
        terminations.forEach(
                termination -> termination.exceptionally(failure -> null).join());
        processes.clear();
        terminations.clear();
    }

    /** Adds members that use the gateways at {@code servers}. */
    void startMembers(String servers) throws IOException {
        closed = false;
        List<String> command = createCommand(servers);
        for (int index = 0; index < kind.memberCount; index++) {
            Runnable member = () -> runConsumer(servers);
            if (!command.isEmpty()) {
                Process process = new ProcessBuilder(command)
                        .redirectError(ProcessBuilder.Redirect.appendTo(new File("target", "gateway-" + kind + ".log")))
                        .start();
                processes.add(process);
                member = () -> process.inputReader().lines().forEach(this::countValue);
            }
            terminations.add(CompletableFuture.runAsync(
                    member, task -> DaemonThreads.createThread(groupId, task).start()));
        }
    }

    /** Returns no command for a consumer in this process. */
    private List<String> createCommand(String servers) {
        String interval = Integer.toString(COMMIT_INTERVAL_MS);
        return switch (kind) {
            case KCAT ->
                List.of(
                        "kcat -u -E -q -X auto.offset.reset=latest -X check.crcs=true -X auto.commit.interval.ms=%s -b %s -G %s %s"
                                .formatted(interval, servers, groupId, topic)
                                .split(" "));
            case LIBRDKAFKA, LIBRDKAFKA_KIP_848 ->
                List.of(
                        CLIENT_DIRECTORY + "/python/bin/python",
                        CLIENT_DIRECTORY + "/librdkafka_consumer.py",
                        servers,
                        groupId,
                        topic,
                        interval,
                        kind == Kind.LIBRDKAFKA ? "classic" : "consumer");
            case KAFKAJS ->
                List.of("node", CLIENT_DIRECTORY + "/kafkajs-consumer.js", servers, groupId, topic, interval);
            case SARAMA -> List.of(CLIENT_DIRECTORY + "/sarama_consumer", servers, groupId, topic, interval);
            default -> List.of();
        };
    }

    private void runConsumer(String servers) {
        Map<String, Object> properties = new HashMap<>(Map.of(
                "bootstrap.servers",
                servers,
                "group.id",
                groupId,
                "group.protocol",
                kind == Kind.KIP_848 ? "consumer" : "classic",
                "isolation.level",
                "read_committed",
                "auto.offset.reset",
                "latest",
                "auto.commit.interval.ms",
                COMMIT_INTERVAL_MS));
        if (kind == Kind.COOPERATIVE) {
            properties.put("partition.assignment.strategy", CooperativeStickyAssignor.class.getName());
        }
        KafkaConsumer<String, String> consumer =
                new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer());
        try {
            if (kind == Kind.ASSIGN) {
                consumer.assign(consumer.partitionsFor(topic).stream()
                        .map(partition -> new TopicPartition(topic, partition.partition()))
                        .toList());
            } else {
                consumer.subscribe(List.of(topic));
            }
            while (!closed) {
                for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(100))) {

                    countValue(record.value());
                }
            }
        } finally {
            consumer.close(CloseOptions.timeout(Duration.ofSeconds(5)));
        }
    }

    private void countValue(String value) {
        long nowNanos = System.nanoTime();
        maxPauseNanos.accumulateAndGet(nowNanos - lastReceiveTimeNanos, Math::max);
        lastReceiveTimeNanos = nowNanos;
        receiveCounts.merge(value, 1, Integer::sum);
    }
}
