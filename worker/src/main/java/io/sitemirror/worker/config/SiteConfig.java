package io.sitemirror.worker.config;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One site. */
public record SiteConfig(
        @Setting(description = "Seed addresses of the site's workers. The other workers are discovered.")
        List<HostPort> workers,

        @Setting(
                description =
                        "The ID of the site's Kafka cluster. Without it, the first ID seen is stored and any other is refused; set it to accept a rebuilt cluster.",
                defaultValue = "null")
        @Nullable
        String clusterId,

        @Setting(
                description =
                        "The brokers' `allow.everyone.if.no.acl.found`. Needed only if they set it and the workers are superusers, who [cannot find its value](security.md#who-can-read-a-copy).",
                defaultValue = "null")
        @Nullable
        Boolean allowsEveryone,

        @Setting(
                description =
                        "For address translation: maps the address that another site's worker advertises to the address that this site dials.",
                defaultValue = "{}")
        Map<HostPort, HostPort> addressMap,

        @Setting(
                description =
                        "Kafka client properties of plugins. Properties that Kafka defines, such as the required `bootstrap.servers`, can stand directly under the site.",
                defaultValue = "{}")
        Map<String, String> kafkaProperties) {
    public SiteConfig {
        if (workers.isEmpty()) {
            throw new IllegalArgumentException("'workers' needs at least one HOST:PORT address");
        }
        String bootstrapServers = kafkaProperties.getOrDefault("bootstrap.servers", "");
        if (bootstrapServers.isBlank()) {
            throw new IllegalArgumentException("missing key 'bootstrap.servers'");
        }
        if (!bootstrapServers.contains("${")) {
            for (String server : bootstrapServers.split(",")) {
                HostPort.parse(server.replaceFirst("\\w+://", ""));
            }
        }
    }

    /** Omits the property values, which include secrets. */
    @Override
    public String toString() {
        return "SiteConfig[workers=" + workers + ", addressMap=" + addressMap + ", kafkaProperties="
                + kafkaProperties.keySet() + "]";
    }
}
