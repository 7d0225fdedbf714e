package io.sitemirror.worker.config;

/** Settings for sites that ran MirrorMaker 2. */
public record MigrationConfig(
        // Off by default, because it trusts another program's stored progress; see journal/mm2-migration.md.
        @Setting(
                description = "Continues MirrorMaker 2's remote topics from its stored progress, once it has stopped.",
                defaultValue = "false")
        boolean adoptTopics,
        // Off by default, because it polls every group; turn it on for applications that call RemoteClusterUtils.
        @Setting(
                description = "Writes `ORIGIN.checkpoints.internal` and `ORIGIN.heartbeats` for `RemoteClusterUtils`.",
                defaultValue = "false")
        boolean compatibilityTopics) {
    /** Returns whether either setting is on, which shows that a topic named {@code heartbeats} is MirrorMaker 2's. */
    public boolean isEnabled() {
        return adoptTopics || compatibilityTopics;
    }

    /** Returns the topic in which MirrorMaker 2 stores its progress at a target by default. */
    public static String getMirrorMakerOffsetTopic(String originSite) {
        return "mm2-offsets." + originSite + ".internal";
    }

    /** Returns the default group of MirrorMaker 2's processes at a target. */
    public static String getMirrorMakerGroup(String originSite) {
        return originSite + "-mm2";
    }
}
