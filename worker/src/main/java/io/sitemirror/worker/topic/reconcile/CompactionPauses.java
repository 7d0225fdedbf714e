package io.sitemirror.worker.topic.reconcile;

import io.sitemirror.worker.topic.CopyRetention;
import io.sitemirror.worker.topic.OriginTopic;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.TopicConfig;

/**
 * Pauses the compaction of an origin's copies while the leader would not learn that the origin has stopped compacting.
 * Records can arrive in that time, from a peer or ahead of the origin's first topic list.
 *
 * <p>A topic list can be older than the copy's records, so none starts or resumes a compaction by itself. First the catalog
 * says that the copy compacts, after which no site sends it a record that follows a stop. Then the origin's brokers must
 * confirm the policy, which covers the earlier records.
 */
public final class CompactionPauses {
    /** A change of leader at either site alters no topic. */
    private static final Duration PAUSE_DELAY = Duration.ofSeconds(5);

    /** Every worker has read the catalog by then. */
    private static final Duration CONFIRMATION_DELAY = CopyRetention.MIN_COMPACTION_LAG;

    private static final int MAX_TOPICS_PER_REQUEST = 500;

    /** Asks an origin. */
    @FunctionalInterface
    public interface PolicyLookup {
        /** Returns the IDs of those {@code topics} that the brokers of {@code site} compact now. */
        CompletableFuture<Set<Uuid>> findCompactedTopics(String site, List<OriginTopic> topics);
    }

    enum Pause {
        NONE,
        /** The copy may receive any record. */
        ORIGIN_UNKNOWN,
        /** The copy's subscriptions must say that it compacts. */
        UNCONFIRMED
    }

    /** What is known of one origin since it became listed or unlisted. */
    private static final class Contact {
        final Map<Uuid, Start> starts = new HashMap<>();
        final boolean listed;
        final long sinceNanos;
        CompletableFuture<?> request = CompletableFuture.completedFuture(null);

        Contact(boolean listed, long sinceNanos) {
            this.listed = listed;
            this.sinceNanos = sinceNanos;
        }
    }

    private record Start(OriginTopic origin, long announcedNanos, AtomicBoolean confirmed) {}

    private final Map<String, Contact> contacts = new HashMap<>();
    private final LongSupplier nanoClock;
    private final PolicyLookup lookup;
    private Set<String> listedSites = Set.of();

    CompactionPauses(LongSupplier nanoClock, PolicyLookup lookup) {
        this.nanoClock = nanoClock;
        this.lookup = lookup;
    }

    /** Forgets the starts of other origin topics than {@code topicIds}. */
    void retainTopics(Set<Uuid> topicIds) {
        contacts.values().forEach(contact -> contact.starts.keySet().retainAll(topicIds));
    }

    /** Starts a cycle. {@code sites} are the origins that are reachable and have sent their topic list. */
    void setListedSites(Set<String> sites) {
        listedSites = sites;
        contacts.entrySet().removeIf(entry -> entry.getValue().listed != sites.contains(entry.getKey()));
        contacts.forEach(this::requestConfirmations);
    }

    boolean isListed(String site) {
        return listedSites.contains(site);
    }

    /** Forgets the contacts of a term that has ended. */
    void clear() {
        contacts.clear();
    }

    /**
     * Returns why a copy of {@code origin} that has {@code currentConfigs} must not be compacted.
     *
     * @param announced whether the stored catalog says that the copy compacts
     */
    Pause getPause(OriginTopic origin, Map<String, String> currentConfigs, boolean announced) {
        long nowNanos = nanoClock.getAsLong();
        Contact contact =
                contacts.computeIfAbsent(origin.site(), site -> new Contact(listedSites.contains(site), nowNanos));
        boolean compacts =
                OriginTopic.isCompactionPolicy(currentConfigs.getOrDefault(TopicConfig.CLEANUP_POLICY_CONFIG, ""))
                        && !CopyRetention.isCompactionPaused(currentConfigs);
        if (!origin.isCompacted() || compacts || !announced) {
            contact.starts.remove(origin.topicId());
        }
        if (!origin.isCompacted()) {
            return Pause.NONE;
        }
        if (!contact.listed) {
            return compacts && nowNanos - contact.sinceNanos < PAUSE_DELAY.toNanos()
                    ? Pause.NONE
                    : Pause.ORIGIN_UNKNOWN;
        }
        return compacts || (announced && isConfirmed(contact, origin)) ? Pause.NONE : Pause.UNCONFIRMED;
    }

    private boolean isConfirmed(Contact contact, OriginTopic origin) {
        return contact.starts
                .computeIfAbsent(
                        origin.topicId(), unused -> new Start(origin, nanoClock.getAsLong(), new AtomicBoolean()))
                .confirmed()
                .get();
    }

    /** A start that the answer does not confirm waits for another delay. */
    private void requestConfirmations(String site, Contact contact) {
        long nowNanos = nanoClock.getAsLong();
        List<Start> starts = contact.starts.values().stream()
                .filter(start ->
                        !start.confirmed().get() && nowNanos - start.announcedNanos() >= CONFIRMATION_DELAY.toNanos())
                .limit(MAX_TOPICS_PER_REQUEST)
                .toList();
        if (starts.isEmpty() || !contact.request.isDone()) {
            return;
        }
        starts.forEach(start ->
                contact.starts.put(start.origin().topicId(), new Start(start.origin(), nowNanos, start.confirmed())));
        contact.request = lookup.findCompactedTopics(
                        site, starts.stream().map(Start::origin).toList())
                .thenAccept(topicIds -> starts.forEach(start ->
                        start.confirmed().set(topicIds.contains(start.origin().topicId()))));
    }
}
