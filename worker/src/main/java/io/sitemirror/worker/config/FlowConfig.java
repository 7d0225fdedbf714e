package io.sitemirror.worker.config;

import java.util.List;

/** One direction in which topics are copied. */
public record FlowConfig(
        @Setting(description = "The origin site, which may be a lost one.", originReference = true)
        String from,

        @Setting(description = "The target site.", siteReference = true)
        String to,

        @Setting(
                description = "Of the mirrored topics, those that this flow copies.",
                topicPattern = true,
                defaultValue = "['.*']")
        List<NamePattern> include,

        @Setting(
                description = "Topics that this flow does not copy, even if included.",
                topicPattern = true,
                defaultValue = "[]")
        List<NamePattern> exclude)
        implements NameFilter {
    public FlowConfig {
        if (from.equals(to)) {
            throw new IllegalArgumentException("'from' and 'to' must be different sites, found '" + from + "' twice");
        }
    }
}
