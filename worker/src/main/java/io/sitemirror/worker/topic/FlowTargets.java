package io.sitemirror.worker.topic;

import io.sitemirror.worker.config.MirrorConfig;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The sites to which {@code flows} sends an origin topic. They travel among the topic's configs, so its targets still
 * know them after the origin and its flows have been removed from the file, and serve their copies to no other site.
 * The list also has the origin's other sites, each with the prefix {@code !}.
 */
public final class FlowTargets {
    static final String CONFIG_NAME = "sitemirror.targets";

    private static final String WITHHELD_PREFIX = "!";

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
                                .map(target -> config.hasFlow(site, target, topic) ? target : WITHHELD_PREFIX + target)
                                .collect(Collectors.joining(",")));
    }

    /** Returns whether the origin's own file lets {@code site} copy {@code topic}. A lost origin cannot list a later site. */
    static boolean admitsSite(MirrorConfig config, OriginTopic topic, String site) {
        String targets = topic.configs().get(CONFIG_NAME);
        if (targets == null) {
            return true;
        }
        List<String> entries = List.of(targets.split(",", -1));
        return config.lostSites().contains(topic.site())
                ? !entries.contains(WITHHELD_PREFIX + site)
                : entries.contains(site);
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
