package io.sitemirror.worker.topic;

import io.sitemirror.worker.config.MirrorConfig;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The sites to which {@code flows} sends an origin topic. They travel among the topic's configs, so its targets still
 * know them after the origin and its flows have been removed from the file.
 */
public final class FlowTargets {
    static final String CONFIG_NAME = "sitemirror.targets";

    private FlowTargets() {}

    /** Returns the exported {@code configs} of a topic of {@code site}, with its targets if {@code flows} is set. */
    public static Map<String, String> addToConfigs(
            Map<String, String> configs, MirrorConfig config, String site, String topic) {
        return config.flows() == null
                ? configs
                : CopyConfigs.addAnnotation(
                        configs,
                        CONFIG_NAME,
                        config.getOtherSites(site).stream()
                                .filter(target -> config.hasFlow(site, target, topic))
                                .collect(Collectors.joining(",")));
    }

    /** Returns the configured sites that may hold {@code topic} or a copy of it. */
    public static Set<String> findHolders(MirrorConfig config, OriginTopic topic) {
        boolean removed =
                !config.sites().containsKey(topic.site()) && !config.lostSites().contains(topic.site());
        String lastTargets = topic.configs().get(CONFIG_NAME);
        return config.sites().keySet().stream()
                .filter(site -> removed
                        ? lastTargets == null
                                || List.of(lastTargets.split(",", -1)).contains(site)
                        : site.equals(topic.site()) || config.hasFlow(topic.site(), site, topic.name()))
                .collect(Collectors.toUnmodifiableSet());
    }
}
