package io.sitemirror.worker.config;

import java.util.List;
import java.util.Map;

/**
 * One site.
 *
 * @param workers seed addresses of the site's workers
 * @param addressMap for this site's workers: the address to dial in place of another site's advertised address
 * @param kafkaProperties Kafka client properties, including {@code bootstrap.servers}
 */
public record SiteConfig(
        List<HostPort> workers, Map<HostPort, HostPort> addressMap, Map<String, String> kafkaProperties) {}
