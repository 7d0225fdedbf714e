package io.sitemirror.worker.config;

import java.util.Map;

/** The configuration file, which is identical at every site. */
public record MirrorConfig(
        Map<String, SiteConfig> sites,
        Map<String, LinkConfig> links,
        TlsConfig tls,
        TopicsConfig topics,
        GroupsConfig groups,
        ReplicationConfig replication) {}
