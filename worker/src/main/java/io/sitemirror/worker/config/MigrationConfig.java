package io.sitemirror.worker.config;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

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
        boolean compatibilityTopics,

        @Setting(
                description = "The flows to adopt that did not run in dedicated mode under the default names.",
                defaultValue = "[]")
        List<MirrorMakerConnector> connectors,

        @Setting(
                description =
                        "Copies that continue at MirrorMaker 2's progress if their [adoption is ambiguous](migration.md#ambiguous-adoptions).",
                topicPattern = true,
                defaultValue = "[]")
        List<NamePattern> resume,

        @Setting(
                description =
                        "Copies that start again at their origin's first record in that case. It takes precedence over `resume`.",
                topicPattern = true,
                defaultValue = "[]")
        List<NamePattern> recopy) {
    /** What happens to a copy whose records do not show that MirrorMaker 2's progress belongs to its origin. */
    public enum AdoptionChoice {
        WAIT,
        RESUME,
        RECOPY
    }

    public MigrationConfig {
        Set<List<String>> flows = new HashSet<>();
        for (MirrorMakerConnector connector : connectors) {
            if (!flows.add(List.of(connector.from(), connector.to()))) {
                throw new IllegalArgumentException("'connectors' has two entries from " + connector.from() + " to "
                        + connector.to() + "; adopt their topics one after the other");
            }
        }
    }

    /** An idle copy is examined again at each takeover, so the end of a migration also ends the waiting. */
    public AdoptionChoice getAdoptionChoice(String copyName) {
        if (recopy.stream().anyMatch(pattern -> pattern.matches(copyName))) {
            return AdoptionChoice.RECOPY;
        }
        return adoptTopics && resume.stream().noneMatch(pattern -> pattern.matches(copyName))
                ? AdoptionChoice.WAIT
                : AdoptionChoice.RESUME;
    }

    /** Returns whether either setting is on, which shows that a topic named {@code heartbeats} is MirrorMaker 2's. */
    public boolean isEnabled() {
        return adoptTopics || compatibilityTopics;
    }

    /** Returns the listed connector of a flow, or the one that dedicated mode creates. */
    public MirrorMakerConnector getConnector(String origin, String target) {
        return connectors.stream()
                .filter(connector ->
                        connector.from().equals(origin) && connector.to().equals(target))
                .findFirst()
                .orElseGet(() -> new MirrorMakerConnector(
                        origin,
                        target,
                        "MirrorSourceConnector",
                        origin + "-mm2",
                        "mm2-offsets." + origin + ".internal"));
    }
}
