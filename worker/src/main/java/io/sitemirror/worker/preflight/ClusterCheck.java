package io.sitemirror.worker.preflight;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.ListenerProbe;
import io.sitemirror.worker.kafka.fetch.BrokerRangeReader;
import io.sitemirror.worker.kafka.fetch.RangeReader;
import io.sitemirror.worker.progress.IncidentRecords;
import io.sitemirror.worker.status.SiteStatus;
import io.sitemirror.worker.topic.CopyConfigs;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import io.sitemirror.worker.topic.admin.BrokerSettings;
import io.sitemirror.worker.topic.admin.TopicAdmin;
import io.sitemirror.worker.topic.catalog.CatalogLog;
import io.sitemirror.worker.topic.catalog.CatalogReader;
import io.sitemirror.worker.topic.catalog.ClusterIdentity;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeClusterResult;
import org.apache.kafka.clients.admin.DescribeFeaturesOptions;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.jspecify.annotations.Nullable;

/** Runs every check of a site's Kafka cluster. */
public final class ClusterCheck {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);

    /** What the origin header adds to a record at most. */
    private static final int MAX_HEADER_BYTES = 49;

    private ClusterCheck() {}

    /** {@code status} is null unless workers are running. */
    public static void run(MirrorConfig config, String site, @Nullable SiteStatus status, Findings findings)
            throws InterruptedException {
        String bootstrapServers = config.getSite(site).kafkaProperties().get("bootstrap.servers");
        if (new ListenerProbe(config.getSite(site).kafkaProperties()).probeListeners()
                instanceof ListenerProbe.Result.Mismatch mismatch) {
            findings.addFailure("brokers", mismatch.message(), "");
            return;
        }
        KafkaClients clients = new KafkaClients(config.getSite(site).kafkaProperties());
        try (Admin admin = clients.createAdmin("check")) {
            DescribeClusterResult cluster =
                    admin.describeCluster(new DescribeClusterOptions().timeoutMs((int) CONNECT_TIMEOUT.toMillis()));
            List<Integer> brokerIds =
                    cluster.nodes().get().stream().map(Node::id).toList();
            String clusterId = cluster.clusterId().get();
            SiteTopics topics = SiteTopics.load(admin, config, site);
            Optional<String> mismatch = ClusterIdentity.findMismatch(
                    config,
                    site,
                    clusterId,
                    topics.isReadable(CatalogLog.TOPIC) ? ClusterIdentity.readStoredAlias(clients) : null);
            if (mismatch.isPresent()) {
                findings.addFailure("brokers", mismatch.get(), "Correct bootstrap.servers or cluster-id.");
                return;
            }
            findings.addSuccess("brokers", "Cluster " + clusterId + " has " + brokerIds.size() + " live broker(s).");
            new PermissionCheck(admin, topics).run(findings);
            RouteCheck.checkAcls(config, site, admin, findings);
            new CreationCheck(admin, topics, findings).run();
            BrokerSettings settings = BrokerSettings.readSettings(admin);
            new AccessCheck(admin, topics, findings).run(settings, () -> findPrincipal(admin, clients));
            BrokerSettingsCheck.run(settings, topics, findings);
            BrokerSettingsCheck.checkReleases(fetchMaxMetadataVersions(admin, brokerIds), config, findings);
            new DurabilityCheck(topics, brokerIds.size(), findings).run();
            boolean current = status != null
                    && status.flows().stream()
                            .allMatch(flow -> Double.valueOf(0).equals(flow.estimatedRecoveryS()));
            SelectionCheck selection = new SelectionCheck(topics, findings);
            selection.checkPatterns(
                    admin.listGroups().valid().get().stream()
                            .map(GroupListing::groupId)
                            .toList(),
                    current);
            try (RangeReader reader = new BrokerRangeReader(clients, IsolationLevel.READ_UNCOMMITTED)) {
                selection.checkPrivateTopics(reader);
                SchemaCheck.run(topics, reader, findings);
                if (topics.isReadable(CatalogLog.TOPIC)) {
                    checkHeadroom(CatalogReader.readCatalog(reader, site, config), findings);
                }
            }
            if (status == null && topics.isReadable(CatalogLog.TOPIC)) {
                checkStoppedSite(clients, topics, findings);
            }
            new LoadCheck(topics, findings)
                    .run(admin, brokerIds, status != null && current ? status.links() : List.of());
        } catch (ExecutionException | KafkaException e) {
            findings.addFailure(
                    "brokers",
                    "A request to " + bootstrapServers + " failed: " + ExceptionUtils.getRootCauseMessage(e),
                    "Check that the brokers run, and the site's bootstrap.servers, security.protocol and credentials.");
        }
    }

    private static List<Integer> fetchMaxMetadataVersions(Admin admin, List<Integer> brokerIds) {
        return brokerIds.stream()
                .map(id -> admin.describeFeatures(new DescribeFeaturesOptions().nodeId(id))
                        .featureMetadata())
                .toList()
                .stream()
                .map(features ->
                        TopicAdmin.getResult(features).supportedFeatures().get("metadata.version"))
                .filter(Objects::nonNull)
                .map(range -> (int) range.maxVersion())
                .toList();
    }

    /** Only workers create the catalog, so the site is past its first start. */
    private static void checkStoppedSite(KafkaClients clients, SiteTopics topics, Findings findings) {
        findings.addFailure(
                "workers",
                "Workers have run at this site, but none answers, so nothing is mirrored and their problems are unknown.",
                "Start them with 'sitemirror worker', or correct the site's seed addresses.");
        if (topics.isReadable(IncidentRecords.PARTITION.topic())) {
            IncidentRecords.readOpenIncidents(clients)
                    .forEach(incident -> StatusCheck.checkProblem(incident.toProblem(), findings));
        }
    }

    static void checkHeadroom(TopicCatalog catalog, Findings findings) {
        List<String> names = catalog.remoteTopics().values().stream()
                .filter(copy -> copy.exported()
                        && copy.maxMessageBytes() < Integer.MAX_VALUE
                        && copy.maxMessageBytes() - MAX_HEADER_BYTES
                                < CopyConfigs.getMaxMessageBytes(copy.origin().configs()))
                .map(RemoteTopic::name)
                .toList();
        if (!names.isEmpty()) {
            findings.addFailure(
                    TopicConfig.MAX_MESSAGE_BYTES_CONFIG,
                    "These copies have no room for the origin header, so their origins' largest records would block them: "
                            + Findings.summarizeNames(names) + ".",
                    "Raise the limit of this cluster's topic policy, or lower max.message.bytes of the origins.");
        }
    }

    private static Optional<String> findPrincipal(Admin admin, KafkaClients clients) {
        try {
            return new TopicAdmin(admin, clients).findPrincipal();
        } catch (UnsupportedVersionException e) {
            return Optional.empty();
        }
    }
}
