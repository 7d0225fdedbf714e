package io.sitemirror.gateway.site;

import static java.util.Objects.requireNonNull;

import io.sitemirror.worker.config.ConfigReader;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.kafka.KafkaClients;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;

/** The configuration file, read once with the secrets of each site, because a gateway connects to all of them. */
public final class Deployment {
    private final Map<String, MirrorConfig> configsBySite = new LinkedHashMap<>();

    /** @throws InvalidConfigException if the file is invalid for any site */
    public Deployment(Path configFile) {
        ConfigReader.read(configFile, null)
                .sites()
                .keySet()
                .forEach(site -> configsBySite.put(site, ConfigReader.read(configFile, site)));
    }

    /** Returns each site's client factory, in file order. */
    public Map<String, KafkaClients> createClients() {
        Map<String, KafkaClients> clients = new LinkedHashMap<>();
        configsBySite.forEach((site, config) ->
                clients.put(site, new KafkaClients(config.getSite(site).kafkaProperties())));
        return clients;
    }

    /** @throws IllegalArgumentException if {@code site} is not configured */
    public MirrorConfig getConfig(String site) {
        return requireNonNull(configsBySite.get(MirrorConfig.findSite(site, configsBySite.keySet())));
    }
}
