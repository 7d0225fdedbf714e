package io.sitemirror.worker.config;

import java.util.List;

/** Which origin topics are mirrored, and how. */
public record TopicsConfig(List<NamePattern> include, List<NamePattern> exclude, List<TopicRule> rules)
        implements NameFilter {
    /** Returns the first rule that matches {@code originTopic}, a name without an origin prefix. */
    public TopicRule getRule(String originTopic) {
        return rules.stream()
                .filter(rule -> rule.pattern().matches(originTopic))
                .findFirst()
                .orElse(TopicRule.DEFAULT);
    }
}
