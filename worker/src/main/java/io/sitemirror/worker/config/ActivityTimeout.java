package io.sitemirror.worker.config;

import java.time.Duration;

/** How long the matching groups count as running after a commit without a membership. */
public record ActivityTimeout(
        @Setting(description = "Group IDs.") NamePattern pattern,

        @Setting(description = "More than the longest time between two commits of a running consumer.")
        Duration timeout) {}
