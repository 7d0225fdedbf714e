package io.sitemirror.worker.config;

/** Where one MirrorMaker 2 flow keeps its progress at its target. */
public record MirrorMakerConnector(
        @Setting(
                description = "The origin site, which is the connector's `source.cluster.alias`.",
                siteReference = true)
        String from,

        @Setting(description = "The target site, whose cluster has Kafka Connect's topics.", siteReference = true)
        String to,

        @Setting(description = "The name of the `MirrorSourceConnector`.")
        String name,

        @Setting(description = "The `group.id` of its Kafka Connect cluster.")
        String group,

        @Setting(
                description =
                        "The `offset.storage.topic` of that cluster, or the connector's own `offsets.storage.topic`.")
        String offsetTopic) {}
