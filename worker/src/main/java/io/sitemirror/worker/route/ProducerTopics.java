package io.sitemirror.worker.route;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.config.RouteConfig;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.export.SiteExports;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Selects the topics of other sites that a route's producers would write to at this one. It has no I/O. */
final class ProducerTopics {
    /** An operator's tool that creates or deletes a topic at each site in turn has this long. */
    static final Duration CREATION_DELAY = Duration.ofSeconds(15);

    /** A topic that was created just before a switch is listed after it. */
    private static final Duration FORMER_SITE_PERIOD = Duration.ofSeconds(10);

    /**
     * A topic of the site that serves a route.
     *
     * @param due whether this site should create it now, if it lacks it
     */
    record Expected(OriginTopic origin, List<String> routeSites, boolean due) {}

    private record Source(String route, String site) {}

    private final Map<Source, Long> activeTimesNanos = new HashMap<>();
    private final String site;
    private Map<String, Long> missingTimesNanos = Map.of();
    private Map<String, Source> sourcesOfMissing = Map.of();

    ProducerTopics(String site) {
        this.site = site;
    }

    /** Returns the expected topics by name. */
    Map<String, Expected> listExpected(
            MirrorConfig config,
            Map<String, Route> routes,
            Map<String, SiteExports> exports,
            Predicate<String> existsLocally,
            Predicate<String> isReachable,
            long nowNanos) {
        routes.values().forEach(route -> activeTimesNanos.put(new Source(route.name(), route.activeSite()), nowNanos));
        Map<String, Expected> expected = new TreeMap<>();
        Map<String, Long> missingTimes = new HashMap<>();
        Map<String, Source> missingSources = new HashMap<>();
        activeTimesNanos.forEach((source, activeNanos) -> {
            RouteConfig routeConfig = config.routes().get(source.route());
            Route route = routes.get(source.route());
            if (route == null || routeConfig == null || !routeConfig.sites().contains(site)) {
                return;
            }
            // The list of an unreachable site can have topics that were deleted since.
            boolean listed = isReachable.test(source.site());
            boolean recent = nowNanos - activeNanos < FORMER_SITE_PERIOD.toNanos();
            for (OriginTopic origin : exports.getOrDefault(source.site(), SiteExports.EMPTY)
                    .topics()
                    .values()) {
                String name = origin.name();
                if (!routeConfig.isProducerTopic(name)
                        || name.startsWith("__")
                        || !config.topics().isIncluded(name)) {
                    continue;
                }
                boolean due = false;
                if (!existsLocally.test(name) && ((listed && recent) || source.equals(sourcesOfMissing.get(name)))) {
                    long missingNanos = missingTimesNanos.getOrDefault(name, nowNanos);
                    missingTimes.put(name, missingNanos);
                    missingSources.put(name, source);
                    due = !listed || activeNanos != nowNanos || nowNanos - missingNanos >= CREATION_DELAY.toNanos();
                } else if (activeNanos != nowNanos) {
                    continue;
                }
                expected.merge(
                        name,
                        new Expected(origin, routeConfig.sites(), due),
                        (first, second) ->
                                first.origin().site().compareTo(second.origin().site()) <= 0 ? first : second);
            }
        });
        missingTimesNanos = missingTimes;
        sourcesOfMissing = missingSources;
        return expected;
    }
}
