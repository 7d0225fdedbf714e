package io.sitemirror.worker.cli;

import io.sitemirror.worker.config.ConfigReader;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.config.InvalidConfigException;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.ListenerProbe;
import io.sitemirror.worker.kafka.fetch.BrokerRangeReader;
import io.sitemirror.worker.kafka.fetch.RangeReader;
import io.sitemirror.worker.topic.TopicCatalog;
import io.sitemirror.worker.topic.catalog.CatalogReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;

/** The site at which a command runs, with the configuration as that site reads it. */
record LocalSite(String name, Path configFile, MirrorConfig config) {
    static LocalSite load(Path configFile, String site) {
        MirrorConfig config = ConfigReader.read(configFile, site);
        return new LocalSite(MirrorConfig.findSite(site, config.sites().keySet()), configFile, config);
    }

    /** Throws {@link InvalidConfigException} if the brokers use another {@code security.protocol}. */
    KafkaClients createKafkaClients() {
        if (probeListeners() instanceof ListenerProbe.Result.Mismatch mismatch) {
            throw new InvalidConfigException(describeMismatch(mismatch));
        }
        return new KafkaClients(config.getSite(name).kafkaProperties());
    }

    ListenerProbe.Result probeListeners() {
        return new ListenerProbe(config.getSite(name).kafkaProperties()).probeListeners();
    }

    String describeMismatch(ListenerProbe.Result.Mismatch mismatch) {
        return configFile + ", site " + name + ": " + mismatch.message();
    }

    TopicCatalog readCatalog() throws IOException {
        try (RangeReader reader = new BrokerRangeReader(createKafkaClients(), IsolationLevel.READ_UNCOMMITTED)) {
            TopicCatalog catalog = CatalogReader.readCatalog(reader, name, config);
            if (!catalog.loaded()) {
                throw new IOException("The workers of site " + name + " have not listed its topics yet.");
            }
            return catalog;
        } catch (KafkaException e) {
            throw new IOException("Cannot list the copies of site " + name + ": " + e.getMessage(), e);
        }
    }

    List<HostPort> getSeeds() {
        return config.getSite(name).workers();
    }

    /** Returns the configured spelling of {@code site}. */
    String findOtherSite(String site) {
        return findSite("a site other than " + name, site, getOtherSites());
    }

    /** Returns the spelling of {@code site} among {@code choices}, or throws an exception that names what was {@code expected}. */
    static String findSite(String expected, String site, Collection<String> choices) {
        try {
            return MirrorConfig.findSite(site, choices);
        } catch (IllegalArgumentException e) {
            throw new InvalidConfigException("Expected " + expected + ": " + e.getMessage());
        }
    }

    List<String> getOtherSites() {
        return config.getOtherSites(name);
    }
}
