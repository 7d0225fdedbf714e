package io.sitemirror.testbed.chaos;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sitemirror.testbed.bench.Experiment;
import io.sitemirror.testbed.bench.Report;
import io.sitemirror.worker.route.Route;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Counts the automatic switches of a run. One is wrong if no fault of the whole site that it left explains it. */
final class AutomaticSwitches {
    /** A restarted site needs some seconds to answer, and its votes count for 3 s more. */
    private static final long RECOVERY_MS = 10_000;

    /** A fault that can make all of {@code site} unavailable. The times are those of the wall clock. */
    record SiteFault(String site, long startMs, long endMs) {}

    private AutomaticSwitches() {}

    /** All sites must be up. */
    static void reportSwitches(Experiment experiment, List<SiteFault> faults, Report report) {
        Map<String, String> formerSitesByKey = new HashMap<>();
        experiment
                .getTestbed()
                .getBootstrapServers()
                .values()
                .forEach(servers -> readElections(servers, formerSitesByKey));
        int wrongCount = 0;
        for (var election : formerSitesByKey.entrySet()) {
            long timeMs =
                    Long.parseLong(election.getKey().substring(election.getKey().lastIndexOf('/') + 1));
            if (faults.stream()
                    .noneMatch(fault -> fault.site().equals(election.getValue())
                            && timeMs >= fault.startMs()
                            && timeMs <= fault.endMs() + RECOVERY_MS)) {
                experiment.printStep("Wrong switch away from " + election.getValue() + ": " + election.getKey());
                wrongCount++;
            }
        }
        report.put("automatic_switch_count", formerSitesByKey.size());
        report.put("wrong_switch_count", wrongCount);
    }

    private static void readElections(String bootstrapServers, Map<String, String> formerSitesByKey) {
        TopicPartition partition = new TopicPartition(Route.TOPIC, 0);
        try (var consumer = new KafkaConsumer<>(
                Map.of(
                        "bootstrap.servers",
                        bootstrapServers,
                        "auto.offset.reset",
                        "earliest",
                        "allow.auto.create.topics",
                        false),
                new StringDeserializer(),
                new ByteArrayDeserializer())) {
            consumer.assign(List.of(partition));
            long endOffset = consumer.endOffsets(List.of(partition)).getOrDefault(partition, 0L);
            while (consumer.position(partition) < endOffset) {
                for (ConsumerRecord<String, byte[]> record : consumer.poll(Duration.ofMillis(100))) {
                    if (record.key().startsWith(Route.ELECTION_KEY_PREFIX)) {
                        formerSitesByKey.put(record.key(), new String(record.value(), UTF_8));
                    }
                }
            }
        }
    }
}
