package io.sitemirror.worker.preflight;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.ListenerProbe;
import io.sitemirror.worker.status.SiteStatus;
import io.sitemirror.worker.topic.catalog.CatalogLog;
import io.sitemirror.worker.topic.catalog.ClusterIdentity;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeClusterResult;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;

/** Runs every check of a site's Kafka cluster. */
public final class ClusterCheck {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(10);

    private ClusterCheck() {}

    /** {@code measuredLinks} are the rates after compression, if workers are running and current. */
    public static void run(MirrorConfig config, String site, List<SiteStatus.Link> measuredLinks, Findings findings)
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
            new CreationCheck(admin, topics, findings).run();
            BrokerSettingsCheck.run(admin, brokerIds.get(0), topics, findings);
            new DurabilityCheck(topics, findings).run();
            new LoadCheck(topics, findings).run(admin, brokerIds, measuredLinks);
        } catch (ExecutionException | KafkaException e) {
            findings.addFailure(
                    "brokers",
                    "A request to " + bootstrapServers + " failed: " + ExceptionUtils.getRootCauseMessage(e),
                    "Check that the brokers run, and the site's bootstrap.servers, security.protocol and credentials.");
        }
    }
}
