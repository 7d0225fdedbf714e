package io.sitemirror.worker.cli;

import static java.util.Objects.requireNonNull;

import io.sitemirror.worker.config.InvalidConfigException;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.TimestampSearch;
import io.sitemirror.worker.status.Table;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import io.sitemirror.worker.topic.catalog.CatalogLog;
import io.sitemirror.worker.verify.CopyStartCheck;
import io.sitemirror.worker.verify.CopyVerifier;
import io.sitemirror.worker.verify.DigestService;
import io.sitemirror.worker.verify.OpenTransactionWaiter;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "reset-offsets",
        description =
                "Move a stopped group to the first records at or after a time. Unlike Kafka's own lookup, this is exact in copies.",
        footer = {
            "%nIt changes nothing and exits with 1 unless every site confirms that the group has stopped, and the origin confirms that a copy's start or end is the first record from TIME on. With --allow-incomplete, all sites skip the records that precede the copy's start.",
            "%nIt exits with 1 after its commit if the workers do not store the reset within --timeout."
        })
final class ResetOffsetsCommand implements Callable<Integer> {
    private static final Duration ORIGIN_REQUEST_TIMEOUT = Duration.ofSeconds(30);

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

    @Option(
            names = "--allow-incomplete",
            description = "Use the start or end of a copy that is not known to hold the first record from TIME on.")
    private boolean allowIncomplete;

    @Option(
            names = "--allow-active",
            description = "Commit without asking the workers whether the group has stopped at all sites.")
    private boolean allowActive;

    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            defaultValue = "30",
            description = "How long to wait for the group to stop. Default: ${DEFAULT-VALUE}.")
    private int timeoutSeconds;

    @Mixin
    private Output output;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (time.toEpochSecond() < 0 || time.getYear() > 9_999) {
            throw new InvalidConfigException("--to-datetime is " + time + ", but must be in the years 1970 to 9999.");
        }
        LocalSite site = options.loadSite();
        KafkaClients clients = site.createKafkaClients();
        // An open transaction must not end the search, since its earlier records would then be delivered.
        try (KafkaConsumer<byte[], byte[]> consumer =
                        clients.createConsumer("reset-offsets", IsolationLevel.READ_UNCOMMITTED, Map.of());
                Admin admin = clients.createAdmin("reset-offsets")) {
            List<TopicPartition> partitions = topics.stream()
                    .map(String::strip)
                    .distinct()
                    .flatMap(topic -> listPartitions(consumer, topic))
                    .toList();
            Set<TopicPartition> checkedCopies = allowIncomplete ? Set.of() : findCopies(site, consumer, partitions);
            Map<TopicPartition, Long> offsets = findOffsets(site, consumer, partitions, checkedCopies);
            checkCopyStarts(site, consumer, offsets, checkedCopies);
            if (execute) {
                boolean mirrored = site.config().groups().isIncluded(group);
                if (mirrored && !allowActive) {
                    waitUntilGroupStops(site);
                }
                commitOffsets(admin, offsets);
                if (mirrored) {
                    storeReset(site, offsets);
                }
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

    /** Workers take a commit of the unchanged offset for an idle consumer's, and a higher one for progress, unless they are told. */
    private void storeReset(LocalSite site, Map<TopicPartition, Long> offsets)
            throws IOException, InterruptedException {
        try (WorkerClient workers = new WorkerClient(site)) {
            workers.createCommandClient(timeoutSeconds).storeReset(group, offsets);
        } catch (IOException e) {
            throw new IOException(
                    "The offsets of group " + group + " are committed at " + site.name()
                            + ", but a further position of another site may replace them. " + e.getMessage()
                            + " Repeat the command.",
                    e);
        }
    }

    private void commitOffsets(Admin admin, Map<TopicPartition, Long> offsets)
            throws ExecutionException, InterruptedException {
        admin.alterConsumerGroupOffsets(
                        group,
                        offsets.entrySet().stream()
                                .collect(Collectors.toMap(
                                        Map.Entry::getKey, entry -> new OffsetAndMetadata(entry.getValue()))))
                .all()
                .get();
    }

    /** The end of a copy stands for the time only if the origin has no earlier record that is yet to arrive. */
    private Map<TopicPartition, Long> findOffsets(
            LocalSite site,
            KafkaConsumer<byte[], byte[]> consumer,
            List<TopicPartition> partitions,
            Set<TopicPartition> checkedCopies)
            throws IOException, InterruptedException {
        long timestampMs = time.toInstant().toEpochMilli();
        Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions);
        Map<TopicPartition, Long> offsets = TimestampSearch.findOffsets(consumer, partitions, timestampMs);
        List<TopicPartition> endedCopies = partitions.stream()
                .filter(partition ->
                        requireNonNull(offsets.get(partition)) >= requireNonNull(endOffsets.get(partition)))
                .filter(checkedCopies::contains)
                .toList();
        if (endedCopies.isEmpty()) {
            return offsets;
        }
        try (WorkerClient workers = new WorkerClient(site)) {
            Map<String, List<TopicPartition>> origins = findOriginPartitions(site, endedCopies);
            CopyVerifier.Origin connection = connectToOrigins(site, workers);
            for (Map.Entry<String, List<TopicPartition>> origin : origins.entrySet()) {
                new OpenTransactionWaiter(origin.getKey(), connection, CompletenessWaiter.DEFAULT_TIMEOUT)
                        .waitUntilStable(origin.getValue());
            }
            // A transaction that has just ended can release records of any earlier time.
            Set<String> incompleteOrigins = new CompletenessWaiter(
                            workers::fetchStatus, CompletenessWaiter.DEFAULT_TIMEOUT)
                    .findIncompleteOrigins(origins.keySet(), Instant.now());
            if (!incompleteOrigins.isEmpty()) {
                throw new IOException(
                        "The copies from " + String.join(", ", incompleteOrigins) + " are not known to be complete.");
            }
        } catch (IOException e) {
            throw new IOException(
                    "Nothing was changed, because a copy has no record at or after " + time + ". " + e.getMessage()
                            + " Repeat the command when 'sitemirror status' shows no lag, or run it at the origin."
                            + " With --allow-incomplete, the group also receives the earlier records that arrive later.",
                    e);
        }
        return TimestampSearch.findOffsets(consumer, partitions, timestampMs);
    }

    /** Only the catalog knows the copies of a removed site, and it lacks those that are not adopted yet. */
    static Set<TopicPartition> findCopies(LocalSite site, Consumer<?, ?> consumer, List<TopicPartition> partitions)
            throws IOException {
        boolean needsCatalog =
                partitions.stream().anyMatch(partition -> partition.topic().contains("."))
                        && !consumer.partitionsFor(CatalogLog.TOPIC).isEmpty();
        Set<String> copyNames = needsCatalog ? site.readCatalog().remoteTopics().keySet() : Set.of();
        return partitions.stream()
                .filter(partition -> copyNames.contains(partition.topic())
                        || site.getOtherSites().stream()
                                .anyMatch(origin -> partition.topic().startsWith(origin + ".")))
                .collect(Collectors.toSet());
    }

    /** All sites follow a reset, so one to the start of a copy would skip the earlier records that they hold. */
    private void checkCopyStarts(
            LocalSite site,
            KafkaConsumer<byte[], byte[]> consumer,
            Map<TopicPartition, Long> offsets,
            Set<TopicPartition> checkedCopies)
            throws IOException {
        Map<TopicPartition, Long> copyOffsets = new HashMap<>(offsets);
        copyOffsets.keySet().retainAll(checkedCopies);
        CopyStartCheck check = CopyStartCheck.readFirstRecords(consumer, copyOffsets);
        Set<String> names = check.firstHeaders().keySet().stream()
                .map(TopicPartition::topic)
                .collect(Collectors.toSet());
        if (names.isEmpty()) {
            return;
        }
        try (WorkerClient workers = new WorkerClient(site)) {
            CopyVerifier.Origin connection = connectToOrigins(site, workers);
            for (RemoteTopic copy : site.readCatalog().remoteTopics().values()) {
                if (names.contains(copy.name())) {
                    requireOrigin(copy.name(), copy);
                    check.checkCopy(consumer, copy, connection, time.toInstant().toEpochMilli());
                }
            }
        } catch (IOException e) {
            throw new IOException(
                    "Nothing was changed, because a copy has no record before " + time
                            + ". Run the command at the origin."
                            + " With --allow-incomplete, all sites skip the records that the copy lacks. "
                            + e.getMessage(),
                    e);
        }
    }

    private static CopyVerifier.Origin connectToOrigins(LocalSite site, WorkerClient workers) throws IOException {
        return DigestService.connectThrough(
                workers.getTransport(), site.name(), workers.findWorker(site.name()), ORIGIN_REQUEST_TIMEOUT);
    }

    /** The lag of a flow says nothing about a copy that is no longer part of it. */
    private static Map<String, List<TopicPartition>> findOriginPartitions(
            LocalSite site, List<TopicPartition> copyPartitions) throws IOException {
        TopicCatalog catalog = site.readCatalog();
        Map<String, List<TopicPartition>> origins = new TreeMap<>();
        for (TopicPartition partition : copyPartitions) {
            String name = partition.topic();
            RemoteTopic copy = requireOrigin(name, catalog.remoteTopics().get(name));
            List<TopicPartition> originPartitions =
                    origins.computeIfAbsent(copy.origin().site(), unused -> new ArrayList<>());
            // A recreated origin can have fewer partitions than its copy.
            if (partition.partition() < copy.origin().partitionCount()) {
                originPartitions.add(new TopicPartition(copy.origin().name(), partition.partition()));
            }
        }
        return origins;
    }

    private static RemoteTopic requireOrigin(String name, @Nullable RemoteTopic copy) throws IOException {
        if (copy == null || !copy.exported()) {
            throw new IOException("Topic " + name + " does not follow an origin, so it may lack earlier records.");
        }
        return copy;
    }

    /** Brokers refuse only a group with local members. Any other running consumer would override the reset. */
    private void waitUntilGroupStops(LocalSite site) throws IOException, InterruptedException {
        try (WorkerClient workers = new WorkerClient(site)) {
            workers.createCommandClient(timeoutSeconds).waitUntilGroupStops(group, /* allowsUnreachable= */ false);
        } catch (IOException e) {
            throw new IOException(
                    "Nothing was changed, because group " + group + " is not known to have stopped. " + e.getMessage()
                            + " Stop its consumers at all sites. If you know that they have stopped, add --allow-active.",
                    e);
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
        output.printTable(createTable(report.offsets()));
    }

    static Table createTable(List<PartitionOffset> offsets) {
        return Table.of(List.of("Topic", "Partition", "Offset"), offsets, offset ->
                new Object[] {offset.topic(), offset.partition(), offset.offset()});
    }
}
