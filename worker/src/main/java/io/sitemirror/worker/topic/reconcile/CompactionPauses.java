package io.sitemirror.worker.topic.reconcile;

import io.sitemirror.worker.topic.CopyRetention;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Pauses the compaction of an origin's copies while the leader would not learn that the origin has stopped compacting.
 * Records can arrive in that time, from a peer or ahead of the origin's first topic list.
 */
final class CompactionPauses {
    /** A change of leader at either site alters no topic. */
    private static final Duration PAUSE_DELAY = Duration.ofSeconds(5);

    /** An origin's first list after a restart has the configs that it stored before. */
    private static final Duration RESUME_DELAY = CopyRetention.MIN_COMPACTION_LAG;

    private record Contact(boolean listed, long sinceNanos) {}

    private final Map<String, Contact> contacts = new HashMap<>();
    private final LongSupplier nanoClock;
    private Set<String> listedSites = Set.of();

    CompactionPauses(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    /** Sets the origins that are reachable and have sent their topic list. */
    void setListedSites(Set<String> sites) {
        listedSites = sites;
        contacts.entrySet().removeIf(entry -> entry.getValue().listed() != sites.contains(entry.getKey()));
    }

    /** Forgets the contacts of a term that has ended. */
    void clear() {
        contacts.clear();
    }

    /** Returns whether a copy of {@code originSite} that has {@code currentConfigs} must not be compacted. */
    boolean isPaused(String originSite, Map<String, String> currentConfigs) {
        long nowNanos = nanoClock.getAsLong();
        Contact contact =
                contacts.computeIfAbsent(originSite, site -> new Contact(listedSites.contains(site), nowNanos));
        return nowNanos - contact.sinceNanos() < (contact.listed() ? RESUME_DELAY : PAUSE_DELAY).toNanos()
                ? CopyRetention.isCompactionPaused(currentConfigs)
                : !contact.listed();
    }
}
