package io.sitemirror.worker.cli;

import static java.util.Objects.requireNonNull;

import io.sitemirror.worker.config.InvalidConfigException;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.TimestampSearch;
import io.sitemirror.worker.status.Table;
import java.io.IOException;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "reset-offsets",
        description =
                "Move a stopped group to the first records at or after a time. Unlike Kafka's own lookup, this is exact in copies.")
final class ResetOffsetsCommand implements Callable<Integer> {
    record PartitionOffset(String topic, int partition, long offset) {}

    record Report(boolean executed, List<PartitionOffset> offsets) {}

    @Mixin
    private SiteOptions options;

    @Option(names = "--group", required = true, paramLabel = "ID", description = "The consumer group.")
    private String group;

    @Option(
            names = "--topic",
            required = true,
            paramLabel = "NAME",
            description = "A topic or copy at this site. Repeatable.")
    private List<String> topics;

    @Option(
            names = "--to-datetime",
            required = true,
            paramLabel = "TIME",
            description = "An ISO 8601 time with its zone offset, such as 2026-03-01T08:00:00Z.")
    private OffsetDateTime time;

    @Option(names = "--execute", description = "Commit the offsets. Without this option, they are only printed.")
    private boolean execute;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (time.toEpochSecond() < 0 || time.getYear() > 9_999) {
            throw new InvalidConfigException("--to-datetime is " + time + ", but must be in the years 1970 to 9999.");
        }
        KafkaClients clients = options.loadSite().createKafkaClients();
        try (KafkaConsumer<byte[], byte[]> consumer =
                        clients.createConsumer("reset-offsets", IsolationLevel.READ_COMMITTED, Map.of());
                Admin admin = clients.createAdmin("reset-offsets")) {
            List<TopicPartition> partitions = topics.stream()
                    .map(String::strip)
                    .distinct()
                    .flatMap(topic -> listPartitions(consumer, topic))
                    .toList();
            Map<TopicPartition, Long> offsets = TimestampSearch.findOffsets(
                    consumer, partitions, time.toInstant().toEpochMilli());
            if (execute) {
                admin.alterConsumerGroupOffsets(
                                group,
                                offsets.entrySet().stream()
                                        .collect(Collectors.toMap(
                                                Map.Entry::getKey, entry -> new OffsetAndMetadata(entry.getValue()))))
                        .all()
                        .get();
            }
            Report report = new Report(
                    execute,
                    partitions.stream()
                            .map(partition -> new PartitionOffset(
                                    partition.topic(), partition.partition(), requireNonNull(offsets.get(partition))))
                            .toList());
            output.printReport(report, () -> printReport(report));
            return ExitCode.fromResult(true);
        } catch (ExecutionException e) {
            throw new IOException(
                    "Cannot commit the offsets of group " + group + ", which must have no running member: "
                            + e.getCause(),
                    e);
        } catch (KafkaException e) {
            throw new IOException("Cannot read " + String.join(", ", topics) + ": " + e.getMessage(), e);
        }
    }

    private static Stream<TopicPartition> listPartitions(KafkaConsumer<?, ?> consumer, String topic) {
        int partitionCount = consumer.partitionsFor(topic).size();
        if (partitionCount == 0) {
            throw new InvalidConfigException("--topic is " + topic + ", which does not exist at this site.");
        }
        return IntStream.range(0, partitionCount).mapToObj(index -> new TopicPartition(topic, index));
    }

    private void printReport(Report report) {
        output.printLine(
                report.executed()
                        ? "Committed these offsets for " + group + "."
                        : "Nothing was changed. Add --execute to commit these offsets for " + group + ".");
        output.printTable(Table.of(List.of("Topic", "Partition", "Offset"), report.offsets(), offset ->
                new Object[] {offset.topic(), offset.partition(), offset.offset()}));
    }
}
