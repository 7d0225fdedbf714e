package io.sitemirror.worker.config;

/** Settings for the origin topics whose names match a pattern. */
public record TopicRule(
        @Setting(description = "Topic names at their origin, without a site prefix.", topicPattern = true)
        NamePattern pattern,

        @Setting(
                description = "Topics with a higher priority become current first after an outage.",
                defaultValue = "0")
        int priority,

        @Setting(description = "Stops copying. Setting it to false resumes without a gap.", defaultValue = "false")
        boolean paused,

        @Setting(description = "Where a partition without progress at the target starts.", defaultValue = "earliest")
        StartPosition start) {
    public static final TopicRule DEFAULT = new TopicRule(new NamePattern(".*"), 0, false, StartPosition.EARLIEST);
}
