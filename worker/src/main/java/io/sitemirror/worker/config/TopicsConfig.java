package io.sitemirror.worker.config;

import java.util.List;

/** Which origin topics are mirrored, and how. */
public record TopicsConfig(
        @Setting(
                description = "Topics to mirror. Internal topics and copies are never mirrored.",
                defaultValue = "['.*']")
        List<NamePattern> include,

        @Setting(description = "Topics not to mirror, even if included.", defaultValue = "[]")
        List<NamePattern> exclude,

        @Setting(description = "Settings by topic. The first matching rule applies.", defaultValue = "[]")
        List<TopicRule> rules)
        implements NameFilter {
    /** Returns the first rule that matches {@code originTopic}, a name without an origin prefix. */
    public TopicRule getRule(String originTopic) {
        return rules.stream()
                .filter(rule -> rule.pattern().matches(originTopic))
                .findFirst()
                .orElse(TopicRule.DEFAULT);
    }
}
