package io.sitemirror.worker.config;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** The sites between which the clients of a set of gateways move. */
public record RouteConfig(
        @Setting(
                description = "The sites that can serve the route. A new route starts at the first.",
                siteReference = true)
        List<String> sites,

        @Setting(
                key = "switch",
                description =
                        "`manual`, or `automatic`: a [majority of the sites](gateway.md#automatic-switch) also moves the route.",
                defaultValue = "manual")
        String switchMode,

        @Setting(
                description = "How long the active site must be lost before an automatic switch; at least 5 s.",
                defaultValue = "10s")
        Duration failureTimeout,

        @Setting(
                description =
                        "The most sites that the configuration will ever have had, at most 37. It determines the partition indexes, and is stored when the route is created.",
                defaultValue = "7")
        int slots,

        @Setting(
                description =
                        "Of the active site's mirrored topics, those that workers create at the route's other sites, so that producers can move. With `[]` they create none.",
                topicPattern = true,
                defaultValue = "['.*']")
        List<NamePattern> producerTopics) {
    public static final int MAX_SLOT_COUNT = 37;

    /** An answer is evidence for 3 s, and a new connection needs some more. */
    private static final Duration MIN_FAILURE_TIMEOUT = Duration.ofSeconds(5);

    public RouteConfig {
        if (sites.isEmpty() || Set.copyOf(sites).size() < sites.size()) {
            throw new IllegalArgumentException("'sites' must list at least one site, and each once, found " + sites);
        }
        switchMode = switchMode.toLowerCase(Locale.ROOT);
        if (!switchMode.equals("manual") && !switchMode.equals("automatic")) {
            throw new IllegalArgumentException("'switch' must be 'manual' or 'automatic', found '" + switchMode + "'");
        }
        if (failureTimeout.compareTo(MIN_FAILURE_TIMEOUT) < 0) {
            throw new IllegalArgumentException(
                    "'failure-timeout' must be at least 5s, found " + failureTimeout.toMillis() + "ms");
        }
    }

    /** Throws {@link IllegalArgumentException} unless this can be the route {@code name} of {@code siteCount} configured or lost sites. */
    void validateRoute(String name, int siteCount) {
        validateName(name);
        if (slots < siteCount || slots > MAX_SLOT_COUNT) {
            throw new IllegalArgumentException(
                    "'slots' of route '%s' must be between the number of sites, %d, and %d, found %d"
                            .formatted(name, siteCount, MAX_SLOT_COUNT, slots));
        }
    }

    /** Throws {@link IllegalArgumentException} unless {@code name} can be that of a route. */
    public static void validateName(String name) {
        if (!name.matches("[A-Za-z0-9][\\w-]{0,62}")) {
            throw new IllegalArgumentException("route name '" + name
                    + "' must be 1 to 63 letters, digits, '-' or '_', starting with a letter or digit");
        }
    }

    public boolean isAutomatic() {
        return switchMode.equals("automatic");
    }

    public boolean isProducerTopic(String topic) {
        return producerTopics.stream().anyMatch(pattern -> pattern.matches(topic));
    }
}
