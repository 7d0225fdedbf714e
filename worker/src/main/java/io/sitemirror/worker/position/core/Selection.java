package io.sitemirror.worker.position.core;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Which versions of one position are current. Among the winners, a site takes the furthest of each lineage and then the
 * lowest of those. In a conflict it takes its own, or else the lowest.
 *
 * @param participants the sorted sites that consume independently, even if an owner is configured
 * @param decided whether a conflict was declared and all participants but one have left it
 */
public record Selection(List<Version> winners, List<String> participants, boolean decided) {
    /** Selects among {@code versions}. Their order does not matter. */
    public static Selection of(List<Version> versions, GroupSettings settings) {
        if (hasOneLineage(versions)) {
            return new Selection(versions, List.of(), false);
        }
        List<Version> eligible = versions.stream().allMatch(Version::fallback)
                ? versions
                : filter(versions, version -> !version.fallback());
        List<Version> latest = filter(
                eligible,
                version -> eligible.stream().noneMatch(other -> other.lineage().supersedes(version.lineage())));
        Set<String> sites = new HashSet<>();
        for (Version version : latest) {
            sites.addAll(version.conflictSites());
            if (!version.fallback()
                    && latest.stream().anyMatch(other -> other.lineage().isUnrelated(version.lineage()))) {
                sites.add(version.site());
            }
        }
        List<Version> independent = filter(eligible, version -> sites.contains(version.site()));
        if (independent.size() <= 1) {
            return new Selection(independent.isEmpty() ? latest : independent, List.of(), !independent.isEmpty());
        }
        List<Version> owned = filter(independent, version -> version.site().equals(settings.owner()));
        return new Selection(owned.isEmpty() ? independent : owned, listSites(independent), false);
    }

    /**
     * Like {@link #of(List, GroupSettings)} for a group in which {@code conflictSites} consume independently. Their versions are
     * independent even if they have one lineage, unless another site has superseded them all. To a third site, a participant
     * without a version may be at the log start, so it gets a seed's version, which has no checkpoint.
     */
    static Selection of(List<Version> versions, GroupSettings settings, List<String> conflictSites) {
        Selection selection = of(versions, settings);
        if (conflictSites.isEmpty()
                || selection.isIndependent()
                || conflictSites.stream().noneMatch(selection::includesSite)) {
            return selection;
        }
        List<Version> independent =
                filter(versions, version -> !version.fallback() && conflictSites.contains(version.site()));
        if (!independent.isEmpty() && !conflictSites.contains(settings.site())) {
            filter(
                            conflictSites,
                            site -> !anyMatch(
                                    versions, version -> version.site().equals(site) && !version.fallback()))
                    .forEach(site ->
                            independent.add(Version.of(site, Lineage.ROOT).toSeed()));
        }
        List<String> sites = listSites(independent);
        return sites.size() < 2 ? selection : new Selection(independent, sites, false);
    }

    public boolean isIndependent() {
        return !participants.isEmpty();
    }

    /** Returns whether sites consume independently, and no owner decides between them. */
    public boolean isConflict() {
        return isIndependent() && winners.size() > 1;
    }

    public boolean includesSite(String site) {
        return anyMatch(winners, winner -> winner.site().equals(site));
    }

    /** Returns the winners that determine the offset at {@code site}. */
    public List<Version> listCandidates(String site) {
        return isIndependent() && includesSite(site)
                ? filter(winners, winner -> winner.site().equals(site))
                : winners;
    }

    /** Returns whether one of {@code candidates} stands for a participant that has no version in {@code position}. */
    static boolean hasUnknownPosition(List<Version> candidates, Position position) {
        return anyMatch(
                candidates,
                version -> version.seed() && !position.listVersions().contains(version));
    }

    /** Returns whether the furthest winner of a lineage is current. Otherwise the lowest is. */
    boolean takesFurthest() {
        return !isIndependent() && !anyMatch(winners, Version::fallback);
    }

    static Lineage joinLineages(List<Version> versions) {
        Lineage joined = Lineage.ROOT;
        for (Version version : versions) {
            joined = joined.join(version.lineage());
        }
        return joined;
    }

    private static List<String> listSites(List<Version> versions) {
        return versions.stream().map(Version::site).distinct().sorted().toList();
    }

    private static boolean hasOneLineage(List<Version> versions) {
        for (Version version : versions) {
            if (!version.conflictSites().isEmpty()
                    || version.fallback() != versions.get(0).fallback()
                    || !version.lineage().equals(versions.get(0).lineage())) {
                return false;
            }
        }
        return true;
    }

    /** See {@link #filter}. */
    static <T> boolean anyMatch(List<T> elements, Predicate<T> predicate) {
        for (int index = 0; index < elements.size(); index++) {
            if (predicate.test(elements.get(index))) {
                return true;
            }
        }
        return false;
    }

    /** A stream would take most of an event's time, because the lists are so short. */
    public static <T> List<T> filter(List<T> elements, Predicate<T> predicate) {
        List<T> selected = new ArrayList<>(elements.size());
        for (int index = 0; index < elements.size(); index++) {
            T element = elements.get(index);
            if (predicate.test(element)) {
                selected.add(element);
            }
        }
        return selected;
    }
}
