package io.sitemirror.worker.topic.catalog;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.config.SiteConfig;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.fetch.BrokerRangeReader;
import io.sitemirror.worker.kafka.fetch.RangeReader;
import io.sitemirror.worker.proto.CatalogRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.common.IsolationLevel;
import org.jspecify.annotations.Nullable;

/** Decides whether a Kafka cluster belongs to a site, for workers and for {@code check}. */
public final class ClusterIdentity {
    private ClusterIdentity() {}

    /** Returns why the cluster is not that of {@code site}. {@code storedAlias} is null before its first worker starts. */
    public static Optional<String> findMismatch(
            MirrorConfig config, String site, String clusterId, @Nullable String storedAlias) {
        SiteConfig siteConfig = config.sites().get(site);
        if (siteConfig != null
                && siteConfig.clusterId() != null
                && !siteConfig.clusterId().equals(clusterId)) {
            return Optional.of("sites." + site + ".cluster-id is " + siteConfig.clusterId()
                    + ", but its bootstrap.servers belong to Kafka cluster " + clusterId + ".");
        }
        if (storedAlias != null && !storedAlias.equals(site)) {
            return Optional.of("Kafka cluster " + clusterId + " is site " + storedAlias + ", not " + site
                    + ". Correct --site or sites." + site + ".bootstrap.servers.");
        }
        return Optional.empty();
    }

    /** Reads the cluster's alias from an existing catalog topic; null if it has none. */
    public static @Nullable String readStoredAlias(KafkaClients clients) {
        List<String> aliases = new ArrayList<>();
        try (RangeReader reader = new BrokerRangeReader(clients, IsolationLevel.READ_UNCOMMITTED)) {
            reader.readRanges(reader.getLogRanges(List.of(CatalogLog.PARTITION)), (partition, record) -> {
                decodeAlias(record.value()).ifPresent(aliases::add);
                return aliases.isEmpty();
            });
        }
        return aliases.isEmpty() ? null : aliases.get(0);
    }

    private static Optional<String> decodeAlias(@Nullable ByteBuffer value) {
        try {
            return value == null
                    ? Optional.empty()
                    : Optional.of(CatalogRecord.parseFrom(value))
                            .filter(CatalogRecord::hasSite)
                            .map(entry -> entry.getSite().getAlias());
        } catch (IOException e) {
            return Optional.empty();
        }
    }
}
