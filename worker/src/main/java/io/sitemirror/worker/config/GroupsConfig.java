package io.sitemirror.worker.config;

import java.time.Duration;
import java.util.List;

/** Which groups' positions are mirrored. */
public record GroupsConfig(
        @Setting(description = "Groups whose positions are mirrored.", defaultValue = "['.*']")
        List<NamePattern> include,

        @Setting(description = "Groups not to mirror, even if included.", defaultValue = "[]")
        List<NamePattern> exclude,

        @Setting(
                description = "Resolves conflicts of groups that advance at several sites. The first match applies.",
                defaultValue = "[]")
        List<GroupOwner> owners,

        @Setting(
                description = "How long a group may advance at two sites before that is a conflict and not a move.",
                defaultValue = "2m")
        Duration maxOverlap,

        @Setting(
                description =
                        "Groups with auto.offset.reset=latest, whose uncommitted partitions are seeded at the log end.",
                defaultValue = "[]")
        List<NamePattern> latest)
        implements NameFilter {}
