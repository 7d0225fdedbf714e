package io.sitemirror.worker.config;

/** Declares the topics that the matching groups read. */
public record GroupSubscription(
        @Setting(description = "Group IDs.") NamePattern pattern,

        @Setting(
                description =
                        "Topic names at their origin, without a site prefix. The groups read them from every origin.",
                topicPattern = true)
        NamePattern topics,

        @Setting(
                description =
                        "Whether the groups are Kafka Streams applications without state, whatever topic names suggest.",
                defaultValue = "false")
        boolean stateless,

        @Setting(
                description =
                        "Whether the groups write output before they commit, without transactions. They then move like transactional jobs.",
                defaultValue = "false")
        boolean writesOutput) {}
