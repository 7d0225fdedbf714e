package io.sitemirror.worker.position.shell;

import io.sitemirror.worker.config.NamePattern;
import io.sitemirror.worker.position.core.GroupSettings;
import org.jspecify.annotations.Nullable;

/** The settings that can differ between groups, besides those of {@link GroupsConfig}. */
public interface GroupPolicy {
    GroupPolicy DEFAULT = new GroupPolicy() {};

    /** See {@link GroupSettings#activityTimeoutMs}. */
    default long getActivityTimeoutMs(String group) {
        return GroupSettings.DEFAULT_ACTIVITY_TIMEOUT_MS;
    }

    /** See {@link GroupSettings#copiesAnyMetadata}. */
    default boolean copiesAnyMetadata(String group) {
        return false;
    }

    /** Returns the pattern of the origin names of the topics that {@code group} is declared to read, or null. */
    default @Nullable NamePattern findDeclaredTopics(String group) {
        return null;
    }
}
