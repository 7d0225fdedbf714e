package io.sitemirror.worker.config;

/** Resolves position conflicts of the matching groups in favor of one site. */
public record GroupOwner(
        @Setting(description = "Group IDs.") NamePattern pattern,

        @Setting(description = "The site whose positions win.", siteReference = true)
        String site) {}
