package io.sitemirror.worker.config;

/** Protects one site's offsets of the matching groups from the other sites, and decides their conflicts for it. */
public record GroupOwner(
        @Setting(description = "Group IDs.") NamePattern pattern,

        @Setting(description = "The site whose positions win.", siteReference = true)
        String site) {}
