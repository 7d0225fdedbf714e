package io.sitemirror.testbed.gateway;

import io.sitemirror.worker.runtime.DaemonThreads;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** One stock consumer that runs through a gateway until it is closed, and counts the values that it receives. */
final class RunningGroup implements AutoCloseable {
    static final int COMMIT_INTERVAL_MS = 500;

    /** The client and its group protocol. */
    enum Kind {
        CLASSIC,
        COOPERATIVE,
        KIP_848,
        ASSIGN,
        LIBRDKAFKA
    }

    private final Map<String, Integer> receiveCounts = new ConcurrentHashMap<>();

    private final AtomicLong maxPauseNanos = new AtomicLong();
    private final String groupId;
    private final CompletableFuture<Void> termination;
    private final Process process;
    private volatile long lastReceiveTimeNanos = System.nanoTime();
    private volatile boolean closed;

    RunningGroup(Kind kind, String bootstrapServers, String groupId, String topic, String resetPolicy)
            throws IOException {
        this.groupId = groupId;
        process = kind != Kind.LIBRDKAFKA
                ? null
                : new ProcessBuilder(
                                "kcat",
                                "-b",
                                bootstrapServers,
                                "-u",
                                "-E",
                                "-q",
                                "-X",
                                "auto.offset.reset=" + resetPolicy,
                                "-X",
                                "auto.commit.interval.ms=" + COMMIT_INTERVAL_MS,
                                "-X",
                                "check.crcs=true",
                                "-G",
                                groupId,
                                topic)
                        .redirectError(ProcessBuilder.Redirect.appendTo(new File("target", "gateway-kcat.log")))
                        .start();
        termination = CompletableFuture.runAsync(
                process == null
                        ? () -> runConsumer(kind, bootstrapServers, topic, resetPolicy)
                        : () -> process.inputReader().lines().forEach(this::countValue),
                task -> DaemonThreads.createThread(groupId, task).start());
    }

    /** Throws if the consumer has failed. */
    Set<String> getValues() {
        if (termination.isDone() && !closed) {
            termination.join();
            throw new IllegalStateException("The consumer of " + groupId + " has ended");
        }
        return receiveCounts.keySet();
    }

    int getRepeatCount() {
        return receiveCounts.values().stream().mapToInt(count -> count - 1).sum();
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
        if (process != null) {
            process.toHandle().destroy();
            process.onExit()
                    .completeOnTimeout(process, 5, TimeUnit.SECONDS)
                    .join()
                    .toHandle()
                    .destroyForcibly();
        }
        termination.exceptionally(failure -> null).join();
    }

    private void runConsumer(Kind kind, String bootstrapServers, String topic, String resetPolicy) {
        Map<String, Object> properties = new HashMap<>(Map.of(
                "bootstrap.servers", bootstrapServers,
                "group.id", groupId,
                "group.protocol", kind == Kind.KIP_848 ? "consumer" : "classic",
                "isolation.level", "read_committed",
                "auto.offset.reset", resetPolicy,
                "auto.commit.interval.ms", COMMIT_INTERVAL_MS));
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
