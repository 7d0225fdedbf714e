package io.sitemirror.worker.topic.reconcile;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.topic.CopyHistory;
import io.sitemirror.worker.topic.FormerTopics;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicNames;
import io.sitemirror.worker.topic.admin.TopicContent;
import io.sitemirror.worker.topic.catalog.CatalogEntry;
import io.sitemirror.worker.topic.catalog.CatalogEntry.Copy;
import io.sitemirror.worker.topic.catalog.CatalogEntry.Local;
import io.sitemirror.worker.topic.catalog.CatalogState;
import io.sitemirror.worker.topic.export.RelayedTopics.RelayedTopic;
import io.sitemirror.worker.topic.export.SiteExports;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InterruptException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates, adopts and updates the local copies of other sites' topics. It never deletes a topic.
 *
 * <p>A copy is first reserved and then writable. It is reserved before the topic is created, and writable once the
 * topic has the expected configs and is known to hold nothing but copied records. It returns to reserved when the
 * topic is deleted or recreated. Every step is idempotent, so a former leader's late step is corrected a cycle later.
 */
final class CopyReconciler {
    private static final Logger LOG = LoggerFactory.getLogger(CopyReconciler.class);

    private static final long REINSPECTION_INTERVAL_NANOS =
            Duration.ofSeconds(30).toNanos();

    /** Two listings of the origin at their longest interval confirm a deletion. */
    private static final long RECREATION_DELAY_NANOS = Duration.ofSeconds(6).toNanos();

    /** A copy's origin as last known, and whether its records are still mirrored. */
    private record ExpectedCopy(OriginTopic origin, boolean exported) {}

    private final Map<Uuid, Long> refusalNanos = new HashMap<>();
    private final Map<String, Long> deletionNanos = new HashMap<>();
    private final ReconcilerContext context;
    private final CopyConfigurator configurator;
    private final AdoptionStep adoption;
    private final PeerAdoptionStep peerAdoption;
    private final CopyHistoryTracker histories = new CopyHistoryTracker(this::isAcceptedBy);

    CopyReconciler(ReconcilerContext context, CopyAdopter adopter, PeerAdopter peerAdopter, CompactionPauses pauses) {
        this.context = context;
        adoption = new AdoptionStep(context, adopter);
        peerAdoption = new PeerAdoptionStep(context, peerAdopter, new HashSet<>());
        configurator = new CopyConfigurator(context, pauses);
    }

    /**
     * Runs one cycle. The stored origin topics stand in for a site that is absent from {@code exports}.
     *
     * @param formerTopics what the peers hold, by the copy's name
     */
    void reconcileCopies(
            Map<String, SiteExports> exports,
            List<RelayedTopic> relayedTopics,
            Map<String, FormerTopics> formerTopics,
            Function<OriginTopic, Optional<Problem>> findRefusal) {
        context.store().synchronizeAdoptions();
        Map<String, ExpectedCopy> expectedCopies =
                getExpectedCopies(context.store().getState(), exports);
        configurator.startCycle(
                expectedCopies.entrySet().stream()
                        .filter(entry -> entry.getValue().exported())
                        .map(Map.Entry::getKey)
                        .collect(Collectors.toSet()),
                formerTopics);
        relayedTopics.stream()
                .filter(relayed -> !exports.getOrDefault(relayed.origin().site(), SiteExports.EMPTY)
                                .topics()
                                .containsKey(relayed.origin().name())
                        || !relayed.deleted())
                .forEach(relayed -> addRelayedTopic(relayed, expectedCopies));
        Set<String> unprotectedNames = findUnprotectedCopies(expectedCopies, relayedTopics, findRefusal);
        Map<String, OriginTopic> unwritableCopies = findUnwritableCopies(expectedCopies);
        Map<String, OriginTopic> lostCopies = new HashMap<>(unwritableCopies);
        lostCopies.entrySet().removeIf(entry -> !isLost(entry.getValue()) || unprotectedNames.contains(entry.getKey()));
        PeerAdoptionStep.Result transfers = peerAdoption.adoptCopies(lostCopies, relayedTopics);
        unwritableCopies.keySet().removeAll(transfers.deferredNames());
        Set<String> deferredNames = new HashSet<>(adoptCopies(unwritableCopies));
        deferredNames.addAll(transfers.deferredNames());
        deferredNames.addAll(unprotectedNames);
        CatalogState state = context.store().getState();
        refusalNanos.values().removeIf(nanos -> System.nanoTime() - nanos > REINSPECTION_INTERVAL_NANOS);
        long nowNanos = context.nanoClock().getAsLong();
        deletionNanos.values().removeIf(nanos -> nowNanos - nanos > RECREATION_DELAY_NANOS);
        List<CatalogEntry> entries = new ArrayList<>();
        Map<String, OriginTopic> missingCopies = new TreeMap<>();
        Map<String, ExistingCopy> existingCopies = new HashMap<>();

        expectedCopies.forEach((name, expected) -> {
            Local local = state.getLocal(name);
            RemoteTopic stored = findWritableCopy(state, name);
            ExistingCopy adopted = stored == null
                            && local != null
                            && expected.exported()
                            && !deferredNames.contains(name)
                            && !isRecentlyDeleted(state, name)
                    ? inspectTopic(local, expected.origin())
                    : null;
            if (stored == null && deferredNames.contains(name)) {
                entries.add(Copy.createReservation(expected.origin(), expected.exported()));
                if (transfers.missingNames().contains(name) && !isRecentlyDeleted(state, name)) {
                    missingCopies.put(name, expected.origin());
                }
            } else if (stored != null) {
                if (!expected.exported()) {
                    logUnlimitedOrphan(stored);
                }
                existingCopies.put(
                        name,
                        new ExistingCopy(
                                stored.topicId(), expected.origin(), stored.origin(), false, expected.exported()));
            } else if (adopted != null) {
                existingCopies.put(name, adopted);
            } else if (local == null || state.getCopy(name) != null) {
                entries.add(Copy.createReservation(expected.origin(), expected.exported()));
                if (local == null && expected.exported() && !isRecentlyDeleted(state, name)) {
                    missingCopies.put(name, expected.origin());
                }
            }
        });
        entries.addAll(updateCopies(state, existingCopies, transfers.receivingCopies(), formerTopics));
        entries.replaceAll(entry -> entry instanceof Copy copy
                        && unprotectedNames.contains(copy.topic().name())
                ? new Copy(copy.topic().withAclsMissing(true))
                : entry);
        exports.keySet().forEach(site -> entries.add(new CatalogEntry.ListedSite(site)));
        entries.add(histories.recordFilter(state, context.config().get(), System.currentTimeMillis()));
        histories.recordConfig(context.config().get(), context.nanoClock().getAsLong());
        storeEntries(entries);
        CreationPacer.createInBatches(context, missingCopies, batch -> createCopies(batch, transfers.missingNames()));
    }

    /**
     * Whoever deletes a copy may be deleting its origin too, which this site learns a few seconds later. The delay also
     * outlasts a {@code DeleteRecords} request that was meant for the deleted topic.
     */
    private boolean isRecentlyDeleted(CatalogState state, String name) {
        Copy copy = state.getCopy(name);
        long nowNanos = context.nanoClock().getAsLong();
        if (copy != null && !copy.topic().topicId().equals(Uuid.ZERO_UUID)) {
            deletionNanos.put(name, nowNanos);
        }
        return deletionNanos.containsKey(name);
    }

    private static void logUnlimitedOrphan(RemoteTopic stored) {
        if (stored.exported() && stored.origin().getRetentionMs() == Long.MAX_VALUE) {
            LOG.warn(
                    "Site {} no longer exports topic {}, which has no time limit. The copy {} keeps its records until you delete it.",
                    stored.origin().site(),
                    stored.origin().name(),
                    stored.name());
        }
    }

    /** Returns the names of the copies that may receive no records, and reports those for which a site offers or may need any. */
    private Set<String> findUnprotectedCopies(
            Map<String, ExpectedCopy> expectedCopies,
            List<RelayedTopic> relayedTopics,
            Function<OriginTopic, Optional<Problem>> findRefusal) {
        Set<String> relayedNames = relayedTopics.stream()
                .map(relayed -> OriginPartition.getRemoteTopicName(
                        relayed.origin().site(), relayed.origin().name()))
                .collect(Collectors.toSet());
        Set<String> names = new HashSet<>();
        expectedCopies.forEach((name, expected) -> findRefusal
                .apply(expected.origin())
                .ifPresent(problem -> {
                    names.add(name);
                    // A site that replaces a lost one may not learn of a withheld copy.
                    if (expected.exported()
                            || relayedNames.contains(name)
                            || (isLost(expected.origin())
                                    && findWritableCopy(context.store().getState(), name) != null)) {
                        context.problems().report(problem.kind(), problem.subject(), problem.cause(), problem.fix());
                    }
                }));
        return names;
    }

    /** Returns the origins of the exported copies that are not writable yet, by the copy's name. */
    private Map<String, OriginTopic> findUnwritableCopies(Map<String, ExpectedCopy> expectedCopies) {
        CatalogState state = context.store().getState();
        Map<String, OriginTopic> origins = new HashMap<>();
        expectedCopies.forEach((name, expected) -> {
            if (expected.exported() && findWritableCopy(state, name) == null) {
                origins.put(name, expected.origin());
            }
        });
        return origins;
    }

    /** Returns the names of the copies that must wait for another replicator. */
    private Set<String> adoptCopies(Map<String, OriginTopic> unwritableCopies) {
        return context.config().get().migration().adoptTopics()
                ? adoption.adoptCopies(context.store().getState(), List.copyOf(unwritableCopies.values()))
                : Set.of();
    }

    private Map<String, ExpectedCopy> getExpectedCopies(CatalogState state, Map<String, SiteExports> exports) {
        Map<String, ExpectedCopy> expectedCopies = new HashMap<>();
        exports.values()
                .forEach(siteExports -> siteExports.topics().values().stream()
                        .filter(origin -> isAccepted(origin) && !isLost(origin))
                        .forEach(origin -> expectedCopies.put(
                                OriginPartition.getRemoteTopicName(origin.site(), origin.name()),
                                new ExpectedCopy(origin, true))));
        for (Copy copy : state.getEntries(Copy.class)) {
            OriginTopic origin = copy.topic().origin();
            expectedCopies.computeIfAbsent(
                    copy.topic().name(),
                    name -> new ExpectedCopy(
                            origin,
                            copy.topic().exported()
                                    && !exports.containsKey(origin.site())
                                    && !isLost(origin)
                                    && isAccepted(origin)));
        }
        return expectedCopies;
    }

    /** A peer's list may be older than the local one, so it only adds topics and partitions. */
    private void addRelayedTopic(RelayedTopic relayed, Map<String, ExpectedCopy> expectedCopies) {
        OriginTopic origin = relayed.origin();
        String name = OriginPartition.getRemoteTopicName(origin.site(), origin.name());
        ExpectedCopy known = expectedCopies.get(name);
        Copy stored = context.store().getState().getCopy(name);
        RemoteTopic writable = findWritableCopy(context.store().getState(), name);
        // The copy of a lost origin or deleted topic counts as exported only until it has been created with all
        // partitions.
        // If an operator has deleted the latter, its reservation keeps it from returning.
        boolean created = writable != null && writable.partitionCount() >= origin.partitionCount();
        boolean ended = stored != null && !stored.topic().exported();
        boolean extendsCopy = writable != null
                && (relayed.deleted() || !writable.origin().topicId().equals(origin.topicId()));
        boolean complete = (isLost(origin) || extendsCopy) ? created : ended;
        if (!isAccepted(origin) || complete) {
            return;
        }
        if (isLost(origin)) {
            reportMissingCopies(
                    relayed.peer(), "has copies of the lost site " + origin.site() + " that this site lacks.");
        }
        if (known != null) {
            OriginTopic topic = known.origin();
            // The topic IDs can differ: the peer may have seen a recreation, whose records need its partitions too.
            int partitionCount = Math.max(topic.partitionCount(), origin.partitionCount());
            expectedCopies.put(
                    name,
                    new ExpectedCopy(
                            new OriginTopic(
                                    topic.site(), topic.name(), topic.topicId(), partitionCount, topic.configs()),
                            true));
        } else if (relayed.unrestricted()
                || context.config().get().replication().isAclExempt(origin.name())) {
            expectedCopies.put(name, new ExpectedCopy(origin, true));
        } else {
            context.problems()
                    .report(
                            "copy_awaits_acls",
                            name,
                            "Site " + relayed.peer() + " has this copy, but none is created at site " + context.site()
                                    + ", because the ACLs of site " + origin.site() + " are unknown.",
                            (relayed.deleted()
                                            ? "Delete the copy at site " + relayed.peer()
                                            : "Restore site " + origin.site())
                                    + ", or give the copy its ACLs and list the topic in replication.acl-exempt-topics.");
        }
    }

    /** Keeps the site from being ready. {@code state} completes a sentence about {@code peer}. */
    void reportMissingCopies(String peer, String state) {
        context.problems()
                .report(
                        "longer_copy_at_peer",
                        "topics at " + peer,
                        "Site " + peer + " " + state,
                        "Wait until the copies are created. If this lasts, see the other problems of this site.");
    }

    private boolean isLost(OriginTopic origin) {
        return context.config().get().lostSites().contains(origin.site());
    }

    private boolean isAccepted(OriginTopic origin) {
        return isAcceptedBy(context.config().get(), origin);
    }

    private boolean isAcceptedBy(MirrorConfig config, OriginTopic origin) {
        return TopicNames.isCopiedTo(config, context.site(), origin);
    }

    private static @Nullable RemoteTopic findWritableCopy(CatalogState state, String name) {
        Local local = state.getLocal(name);
        Copy copy = state.getCopy(name);
        return local != null && copy != null && copy.topic().topicId().equals(local.topicId()) ? copy.topic() : null;
    }

    /** Returns null, and reports a problem, unless {@code local} can become the copy of {@code origin}. */
    private @Nullable ExistingCopy inspectTopic(Local local, OriginTopic origin) {
        // A worker with an older catalog may still serve a topic that was exported, so it must not receive copies.
        boolean wasExported = !local.configs().isEmpty();
        if (!wasExported && context.store().getState().findAdoption(local.name(), local.topicId()) != null) {
            return new ExistingCopy(local.topicId(), origin, null, false, true);
        }
        if (!wasExported && !refusalNanos.containsKey(local.topicId())) {
            try {
                TopicContent content = context.admin().inspectContent(local.name(), local.partitionCount());
                if (content.isEmpty()
                        || (!content.foreign() && content.originTopicIds().contains(origin.topicId()))) {
                    return new ExistingCopy(local.topicId(), origin, null, content.isEmpty(), true);
                }
                refusalNanos.put(local.topicId(), System.nanoTime());
            } catch (InterruptException e) {
                throw e;
            } catch (KafkaException e) {
                context.problems().createFailureHandler("Read").accept(local.name(), e);
                return null;
            }
        }
        context.problems()
                .report(
                        "topic_name_collision",
                        local.name(),
                        "Topic " + origin.name() + " of site " + origin.site() + " is not copied to " + context.site()
                                + ", because the topic with the copy's name "
                                + (wasExported
                                        ? "was mirrored as an origin topic."
                                        : "holds records that were not copied from that topic."),
                        "Stop its producers, move its records elsewhere and delete it. If MirrorMaker 2 wrote it, set migration.adopt-topics.");
        return null;
    }

    /** Adds partitions and alters configs where necessary, and returns the resulting entries. {@code reservedCopies} stay reserved. */
    private List<CatalogEntry> updateCopies(
            CatalogState state,
            Map<String, ExistingCopy> copies,
            Map<String, ExistingCopy> reservedCopies,
            Map<String, FormerTopics> formerTopics) {
        Function<String, Local> getLocal = name -> Objects.requireNonNull(state.getLocal(name));
        Map<String, ExistingCopy> configuredCopies = new HashMap<>(copies);
        configuredCopies
                .entrySet()
                .removeIf(entry -> !entry.getValue().exported()
                        && !configurator.lacksProtection(
                                Objects.requireNonNull(findWritableCopy(state, entry.getKey()))));
        configuredCopies.putAll(reservedCopies);
        Map<String, Integer> messageLimits = configurator.updateConfigs(configuredCopies);
        Map<String, Integer> partitionCounts = new HashMap<>();
        Map<String, ExistingCopy> allCopies = new HashMap<>(copies);
        allCopies.putAll(reservedCopies);
        allCopies.forEach((name, copy) -> {
            int partitionCount = Math.max(
                    copy.exported() ? copy.origin().partitionCount() : 0,
                    formerTopics.getOrDefault(name, FormerTopics.NONE).partitionCount());
            if (getLocal.apply(name).partitionCount() < partitionCount) {
                partitionCounts.put(name, partitionCount);
            }
        });
        Set<String> extendedNames = context.admin()
                .createPartitions(partitionCounts, context.problems().createFailureHandler("Alter"));
        List<CatalogEntry> entries = new ArrayList<>();
        allCopies.forEach((name, copy) -> {
            OriginTopic origin = copy.origin();
            Local local = getLocal.apply(name);
            if (extendedNames.contains(name)) {
                local = new Local(
                        name, local.topicId(), Objects.requireNonNull(partitionCounts.get(name)), local.configs());
                entries.add(local);
            }
            RemoteTopic stored = findWritableCopy(state, name);
            if (reservedCopies.containsKey(name)) {
                if (messageLimits.containsKey(name)) {
                    peerAdoption.configuredTopicIds().add(copy.topicId());
                }
            } else if (messageLimits.containsKey(name)) {
                entries.add(setCompactionPaused(
                        Copy.create(
                                origin,
                                local.topicId(),
                                local.partitionCount(),
                                messageLimits.get(name),
                                copy.exported()),
                        configurator.isCompactionPaused(name)));
            } else if (stored != null && !copy.exported()) {
                entries.add(setCompactionPaused(
                        Copy.create(origin, local.topicId(), local.partitionCount(), stored.maxMessageBytes(), false),
                        stored.history().compactionPaused()));
            } else if (stored != null && !configurator.admitOutdatedCopy(name, copy)) {
                // The former origin stays in the catalog, so that a new leader withholds the copy too.
                entries.add(new Copy(stored.withAclsMissing(true)));
            } else if (stored != null) {
                entries.add(
                        Copy.create(origin, local.topicId(), local.partitionCount(), stored.maxMessageBytes(), true));
            } else {
                entries.add(Copy.createReservation(origin, true));
            }
        });
        return entries;
    }

    private static Copy setCompactionPaused(Copy copy, boolean paused) {
        return new Copy(copy.topic().withHistory(copy.topic().history().withCompactionPaused(paused)));
    }

    /** Returns the names of the created copies. Those in {@code reservedNames} do not become writable yet. */
    private Set<String> createCopies(Map<String, OriginTopic> origins, Set<String> reservedNames) {
        List<CatalogEntry> entries = new ArrayList<>();
        var copies = configurator.createCopies(origins);
        copies.forEach((name, copy) -> {
            OriginTopic origin = Objects.requireNonNull(origins.get(name));
            LOG.info("Created topic {} with {} partitions", name, origin.partitionCount());
            entries.add(new Local(name, copy.topicId(), origin.partitionCount(), Map.of()));
            if (!reservedNames.contains(name)) {
                entries.add(new Copy(
                        Copy.create(origin, copy.topicId(), origin.partitionCount(), copy.maxMessageBytes(), true)
                                .topic()
                                .withHistory(new CopyHistory(false, 0, System.currentTimeMillis())
                                        .withCompactionPaused(copy.retention().ignoresOriginsCompaction()))));
            }
            if (!copy.retention().getKeptLimits().isEmpty()) {
                entries.add(new CatalogEntry.KeptLimits(
                        name, copy.topicId(), copy.retention().getKeptLimits()));
            }
        });
        storeEntries(entries);
        return copies.keySet();
    }

    private void storeEntries(List<CatalogEntry> entries) {
        context.store()
                .updateEntries(
                        histories.addHistories(context.store().getState(), entries, System.currentTimeMillis()),
                        List.of());
    }
}
