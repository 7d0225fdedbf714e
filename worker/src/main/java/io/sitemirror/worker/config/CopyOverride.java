package io.sitemirror.worker.config;

import java.util.List;
import java.util.Map;
import org.apache.commons.lang3.math.NumberUtils;
import org.jspecify.annotations.Nullable;

/** Topic configs of copies that replace those derived from the origin. */
public record CopyOverride(
        @Setting(description = "Topic names at their origin, without a site prefix.", topicPattern = true)
        NamePattern pattern,

        @Setting(description = "The target sites. Without it, all.", defaultValue = "null", siteReference = true)
        @Nullable
        List<String> sites,

        @Setting(description = "Kafka topic configs, such as `retention.ms`. A shorter retention deletes records.")
        Map<String, String> configs) {
    public CopyOverride {
        configs.forEach(CopyOverride::validateConfig);
    }

    public boolean includesSite(String targetSite) {
        return sites == null || sites.contains(targetSite);
    }

    boolean appliesTo(String targetSite, String originTopic) {
        return includesSite(targetSite) && pattern.matches(originTopic);
    }

    private static void validateConfig(String name, String value) {
        if (name.matches("(message\\.timestamp|compression)\\..*|max\\.message\\.bytes")) {
            throw new IllegalArgumentException(
                    "'" + name + "' cannot be overridden, because a copy must accept its origin's records unchanged");
        }
        if (name.matches(".*\\.(ms|bytes)") && NumberUtils.toLong(value, Long.MIN_VALUE) < -2) {
            throw new IllegalArgumentException(
                    "'" + name + "' must be an integer of at least -2 without a unit, found '" + value + "'");
        }
        if (name.equals("cleanup.policy") && !value.matches("(compact|delete)( *, *(compact|delete))?")) {
            throw new IllegalArgumentException(
                    "'cleanup.policy' must be delete, compact or 'compact,delete', found '" + value + "'");
        }
    }
}
