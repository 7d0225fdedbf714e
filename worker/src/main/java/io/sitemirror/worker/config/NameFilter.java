package io.sitemirror.worker.config;

import java.util.List;

/** Selects topic or group names. */
public interface NameFilter {
    List<NamePattern> include();

    List<NamePattern> exclude();

    /** Returns whether {@code name} matches an include pattern and no exclude pattern. */
    default boolean isIncluded(String name) {
        return include().stream().anyMatch(pattern -> pattern.matches(name))
                && exclude().stream().noneMatch(pattern -> pattern.matches(name));
    }

    /** Returns true only if {@code other} includes every name that this filter does, judged by the patterns' text. */
    default boolean isSubsetOf(NameFilter other) {
        return (other.include().containsAll(include()) || other.include().contains(new NamePattern(".*")))
                && exclude().containsAll(other.exclude());
    }
}
