package io.sitemirror.testbed.bench;

import io.sitemirror.gateway.GatewayStatus;
import io.sitemirror.testbed.checker.GatewayHistory;
import io.sitemirror.testbed.launcher.GatewayRoute;
import io.sitemirror.testbed.launcher.Testbed;
import io.sitemirror.testbed.load.GatewayClients;
import io.sitemirror.testbed.load.GatewayClients.Protocol;
import io.sitemirror.worker.topic.admin.TopicAdmin;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.jspecify.annotations.Nullable;

/** The gateway clients of an experiment, under its checker. Their topic is created at North, and workers prepare the others. */
public final class GatewayRun implements AutoCloseable {
    private static final int GROUP_SIZE = 2;
    private static final int RECORDS_PER_SECOND = 20;

    /** A record that has not arrived this long after the last write, with all sites up, counts as skipped. */
    private static final Duration DELIVERY_TIMEOUT = Duration.ofSeconds(90);

    private final Experiment experiment;
    private final Map<String, String> bootstrapServers;
    private final GatewayRoute route;
    private final GatewayClients.Options options;
    private final GatewayHistory history;
    private final GatewayClients clients;

    /** Starts a group of each protocol that all sites support. */
    public GatewayRun(Experiment experiment) {
        this(
                experiment,
                experiment.getTestbed().getBootstrapServers(),
                GatewayRoute.forTestbed(experiment.getTestbed()),
                listProtocols(experiment).size(),
                GROUP_SIZE,
                RECORDS_PER_SECOND);
    }

    GatewayRun(
            Experiment experiment,
            Map<String, String> bootstrapServers,
            GatewayRoute route,
            int groupCount,
            int groupSize,
            int recordsPerSecond) {
        this.experiment = experiment;
        this.bootstrapServers = bootstrapServers;
        this.route = route;
        options = new GatewayClients.Options(groupCount, groupSize, recordsPerSecond, listProtocols(experiment));
        experiment.printStep(String.format(
                Locale.ROOT,
                "Starting a producer and %,d consumers that know only the gateways",
                groupCount * groupSize));
        try (Admin admin = createAdmin(Testbed.NORTH)) {
            TopicAdmin.getResult(admin.createTopics(
                            List.of(new NewTopic(GatewayClients.TOPIC, Optional.of(groupSize), Optional.empty())))
                    .all());
        }
        history = experiment.getChecker().createGatewayHistory(groupSize);
        clients = new GatewayClients(
                options, route.consumerServers(), route.producerServers(), history, experiment.getClock());
    }

    /** Waits until every group reads every partition. Each later record must reach all groups. */
    public void startChecking() throws InterruptedException {
        waitForProgress();
        waitForMembers(Objects.requireNonNullElse(findActiveSite(), Testbed.NORTH));
        history.startChecking(clients.getSentCount());
        takeMaxPauseSeconds();
    }

    /** Returns the site that the first gateway follows, or null if that does not answer or knows none. */
    public @Nullable String findActiveSite() {
        return route.fetchStatus().map(GatewayStatus::activeSite).orElse(null);
    }

    /** Waits until every group has received a new record of every partition. */
    public void waitForProgress() throws InterruptedException {
        int startMs = experiment.getTimeMs();
        waitUntil("the gateways' consumers receive new records", () -> history.hasProgressedSince(startMs));
    }

    /** Waits until every group has received all writes that are acknowledged now, and a later one. All sites must be up. */
    public void waitForDelivery() throws InterruptedException {
        BitSet acknowledged = history.getAcknowledged();
        waitForProgress();
        waitUntil(
                "the gateways' consumers have received all acknowledged records",
                () -> history.haveAllReceived(acknowledged));
    }

    /** Waits until all members of the subscribed groups have their assignments at {@code site}. */
    public void waitForMembers(String site) throws InterruptedException {
        try (Admin admin = createAdmin(site)) {
            experiment.waitUntil(
                    "the gateways' consumers have joined at " + site,
                    Experiment.STEP_TIMEOUT,
                    Duration.ofMillis(200),
                    () -> haveAllJoined(admin));
        }
    }

    /** Returns the longest time without a new record in any partition of any group, since the last call. */
    public double takeMaxPauseSeconds() {
        return history.takeMaxPauseMs(experiment.getTimeMs()) / 1e3;
    }

    /** Stops the producer, checks every record, and adds the counts to {@code report}. All sites must be up. */
    public void finish(Report report, String fieldPrefix) throws InterruptedException {
        waitUntil("the writes through the gateways complete", clients::finishWrites);
        BitSet acknowledged = history.getAcknowledged();
        long deadlineMs = experiment.getTimeMs() + DELIVERY_TIMEOUT.toMillis();
        waitUntil(
                "the last records arrive",
                () -> history.haveAllReceived(acknowledged) || experiment.getTimeMs() > deadlineMs);
        GatewayHistory.Result result = history.finish(
                bootstrapServers.values().stream()
                        .map(GatewayClients::readOrigin)
                        .toList(),
                experiment.getTimeMs());
        report.put(fieldPrefix + "member_count", (double) options.groupCount() * options.groupSize());
        report.put(fieldPrefix + "write_count", (double) result.writeCount());
        report.put(fieldPrefix + "lost_write_count", (double) result.lostWriteCount());
        report.put(fieldPrefix + "duplicated_write_count", (double) result.duplicatedWriteCount());
        report.put(fieldPrefix + "skipped_record_count", (double) result.skippedCount());
        report.put(fieldPrefix + "repeated_record_count", (double) result.repeatedCount());
        report.put(fieldPrefix + "repeated_record_count_per_group_max", (double) result.maxRepeatedCountPerGroup());
    }

    @Override
    public void close() {
        clients.close();
    }

    private boolean haveAllJoined(Admin admin) {
        clients.checkClients();
        try {
            return TopicAdmin.getResult(admin.describeConsumerGroups(clients.getSubscribedGroups())
                            .all())
                    .values()
                    .stream()
                    .allMatch(group -> group.groupState() == GroupState.STABLE
                            && group.members().size() == options.groupSize());
        } catch (GroupIdNotFoundException notYetJoined) {
            return false;
        }
    }

    private void waitUntil(String description, BooleanSupplier condition) throws InterruptedException {
        experiment.waitUntil(description, Experiment.STEP_TIMEOUT, () -> {
            clients.checkClients();
            return condition.getAsBoolean();
        });
    }

    private Admin createAdmin(String site) {
        return Admin.create(Map.of("bootstrap.servers", Objects.requireNonNull(bootstrapServers.get(site))));
    }

    /** Kafka 3 lacks KIP-848. External sites must have it. */
    private static List<Protocol> listProtocols(Experiment experiment) {
        boolean hasKafka3 = experiment.hasTestbed()
                && Testbed.SITES.stream()
                        .anyMatch(site -> experiment
                                .getTestbed()
                                .getOptions()
                                .getBrokerVersion(site)
                                .startsWith("3."));
        return Stream.of(Protocol.values())
                .filter(protocol -> protocol != Protocol.KIP_848 || !hasKafka3)
                .toList();
    }
}
