package io.sitemirror.worker.config;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Which origin topics are mirrored, and how. */
public record TopicsConfig(
        @Setting(
                description =
                        "Topics to mirror. [Internal topics](topics.md#what-is-mirrored) need an entry of their own, and copies are never mirrored.",
                topicPattern = true,
                defaultValue = "['.*']")
        List<NamePattern> include,

        @Setting(description = "Topics not to mirror, even if included.", topicPattern = true, defaultValue = "[]")
        List<NamePattern> exclude,

        @Setting(description = "Settings by topic. The first matching rule applies.", defaultValue = "[]")
        List<TopicRule> rules,

        @Setting(
                description = "[Configs of copies](topics.md#overrides). For each config, the first match applies.",
                defaultValue = "[]")
        List<CopyOverride> overrides)
        implements NameFilter {
    private static final String INTERNAL_NAME_PREFIX = "__";

    @Override
    public boolean isIncluded(String name) {
        return NameFilter.super.isIncluded(name)
                && (!name.startsWith(INTERNAL_NAME_PREFIX) || isIncludedExplicitly(name));
    }

    /** Returns whether an entry of {@code include} is {@code name} itself, or matches it and only names that start with two underscores. */
    public boolean isIncludedExplicitly(String name) {
        return include.stream().anyMatch(pattern -> {
            String text = pattern.toString();
            return text.replace("\\", "").equals(name) || (text.matches("__(?![?*{])[^|]*") && pattern.matches(name));
        });
    }

    /** Returns the first rule that matches {@code originTopic}, a name without an origin prefix. */
    public TopicRule getRule(String originTopic) {
        return rules.stream()
                .filter(rule -> rule.pattern().matches(originTopic))
                .findFirst()
                .orElse(TopicRule.DEFAULT);
    }

    /** Returns the overridden configs of the copy of {@code originTopic} at {@code targetSite}. */
    public Map<String, String> getOverrides(String targetSite, String originTopic) {
        Map<String, String> configs = new HashMap<>();
        overrides.stream()
                .filter(override -> override.appliesTo(targetSite, originTopic))
                .forEach(override -> override.configs().forEach(configs::putIfAbsent));
        return configs;
    }
}
