package io.sitemirror.worker.config;

/** Settings for the origin topics whose names match a pattern. */
public record TopicRule(NamePattern pattern, int priority, boolean paused, StartPosition start) {
    public static final TopicRule DEFAULT = new TopicRule(new NamePattern(".*"), 0, false, StartPosition.EARLIEST);
}
