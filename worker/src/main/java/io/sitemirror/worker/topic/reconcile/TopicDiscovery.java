package io.sitemirror.worker.topic.reconcile;

import io.sitemirror.worker.kafka.metadata.TopicLister.ListedTopic;
import io.sitemirror.worker.topic.CopyConfigs;
import io.sitemirror.worker.topic.FlowTargets;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.PrivateTopics;
import io.sitemirror.worker.topic.Restriction;
import io.sitemirror.worker.topic.TopicCatalog;
import io.sitemirror.worker.topic.TopicNames;
import io.sitemirror.worker.topic.TopicNames.Exclusion;
import io.sitemirror.worker.topic.catalog.CatalogEntry;
import io.sitemirror.worker.topic.catalog.CatalogEntry.ListingComplete;
import io.sitemirror.worker.topic.catalog.CatalogEntry.Local;
import io.sitemirror.worker.topic.catalog.CatalogState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the catalog's entries of local topics equal to the cluster's topics.
 *
 * <p>A listing comes from any broker and may be stale. Partition counts therefore only increase, and a missing or
 * recreated topic counts only if a later listing confirms it. Configs are described by name, so changed ones count only
 * if a later listing still has the same topic ID.
 */
final class TopicDiscovery {
    private static final Logger LOG = LoggerFactory.getLogger(TopicDiscovery.class);
    private static final long CONFIRMATION_DELAY_NANOS = Duration.ofMillis(900).toNanos();

    private record ConfigChange(Map<String, String> configs, long describedNanos) {}

    private final ReconcilerContext context;
    private final TopicConfigCache configCache;
    private final AliasTopics aliases;
    private final RestrictionTracker restrictions = new RestrictionTracker();
    private Map<Uuid, Long> firstMissNanos = Map.of();
    private Map<Uuid, ConfigChange> unconfirmedChanges = Map.of();

    TopicDiscovery(ReconcilerContext context) {
        this.context = context;
        configCache = new TopicConfigCache(context);
        aliases = new AliasTopics(context);
    }

    /** {@code acls} must already be exported, so that a target gets no restriction before its ACLs. */
    void applyListing(Map<String, ListedTopic> listing, AclReconciler.Result acls) {
        restrictions.updateAcls(acls);
        restrictions.retainTopics(listing.keySet());
        long listingNanos = System.nanoTime();
        CatalogState state = context.store().getState();
        Map<String, ListedTopic> topics = new HashMap<>(listing);
        List<Local> deletions = mergeStoredTopics(state, topics);
        Map<String, Uuid> exportableIds = new HashMap<>();
        Map<String, String> privateTopics = findPrivateTopics(topics);
        for (ListedTopic topic : topics.values()) {
            if (state.getCopy(topic.name()) == null) {
                findExclusion(topic.name())
                        .ifPresentOrElse(
                                exclusion -> reportExclusion(topic.name(), exclusion),
                                () -> exportableIds.put(topic.name(), topic.topicId()));
            }
        }
        privateTopics.forEach((name, reason) -> {
            if (exportableIds.remove(name) != null) {
                reportPrivateTopic(name, reason);
            }
        });
        exportableIds.keySet().removeAll(aliases.findUnusedAliases(topics, exportableIds.keySet()));
        configCache.refreshConfigs(exportableIds);
        Map<Uuid, ConfigChange> changes = new HashMap<>();
        IdentityHashMap<Map<String, String>, Map<String, String>> exportedConfigs = new IdentityHashMap<>();
        List<CatalogEntry> entries = new ArrayList<>();
        for (ListedTopic topic : topics.values()) {
            Map<String, String> configs =
                    exportedConfigs.computeIfAbsent(configCache.getConfigs(topic.name()), CopyConfigs::selectExported);
            if (topic.replicated()
                    && "false"
                            .equals(configCache
                                    .getConfigs(topic.name())
                                    .get(TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG))) {
                configs = CopyConfigs.addAnnotation(configs, CopyConfigs.CLEAN_ELECTIONS_ANNOTATION, "true");
            }
            configs = FlowTargets.addToConfigs(configs, context.config().get(), context.site(), topic.name());
            int partitionCount = topic.partitionCount();
            Local stored = state.getLocal(topic.name());
            Restriction restriction = null;
            if (stored != null && stored.topicId().equals(topic.topicId())) {
                partitionCount = Math.max(partitionCount, stored.partitionCount());
                restriction = Restriction.fromConfigs(stored.configs());
                configs = selectConfirmedConfigs(stored, restriction.addToConfigs(configs), listingNanos, changes);
            }
            if (!configs.isEmpty()) {
                configs =
                        restrictions.findRestriction(topic.name(), restriction).addToConfigs(configs);
            }
            if (privateTopics.containsKey(topic.name())) {
                configs = Map.of();
            } else if (isUnknownCopy(topic, stored)) {
                configs = Map.of();
                reportUnknownCopy(topic.name());
            }
            entries.add(new Local(topic.name(), topic.topicId(), partitionCount, configs));
        }
        unconfirmedChanges = changes;
        entries.add(new ListingComplete());
        context.store().updateEntries(entries, deletions);
    }

    /** Returns, by name and without configs, the topics of {@code listing} that should be exported, but are not yet. */
    List<OriginTopic> findUnexportedTopics(Map<String, ListedTopic> listing) {
        CatalogState state = context.store().getState();
        TopicCatalog catalog = context.store().getCatalog().get();
        Map<String, String> privateTopics = findPrivateTopics(listing);
        return listing.values().stream()
                .filter(topic -> !isExported(catalog, topic.name(), topic.topicId(), topic.partitionCount())
                        && state.getCopy(topic.name()) == null
                        && findExclusion(topic.name()).isEmpty()
                        && !privateTopics.containsKey(topic.name())
                        && !aliases.isEmptyAlias(topic)
                        && !isUnknownCopy(topic, state.getLocal(topic.name())))
                .map(topic -> new OriginTopic(
                        context.site(), topic.name(), topic.topicId(), topic.partitionCount(), Map.of()))
                .sorted(Comparator.comparing(OriginTopic::name))
                .toList();
    }

    static boolean isExported(TopicCatalog catalog, String name, Uuid topicId, int partitionCount) {
        OriginTopic exported = catalog.exportedTopics().get(name);
        return exported != null && exported.topicId().equals(topicId) && exported.partitionCount() >= partitionCount;
    }

    /** After a loss of the catalog, only its configs identify the copy of a site that is no longer configured. */
    private boolean isUnknownCopy(ListedTopic topic, @Nullable Local stored) {
        boolean wasExported = stored != null
                && stored.topicId().equals(topic.topicId())
                && !stored.configs().isEmpty();
        return !wasExported
                && topic.name().contains(".")
                && CopyConfigs.isCopyConfig(configCache.getConfigs(topic.name()));
    }

    private Map<String, String> findPrivateTopics(Map<String, ListedTopic> topics) {
        return PrivateTopics.findPrivateTopics(context.config().get().topics(), topics.values());
    }

    /** Forgets what another leader can outdate. */
    void endTerm() {
        restrictions.clear();
    }

    private void reportPrivateTopic(String name, String reason) {
        context.problems()
                .report(
                        "topic_not_mirrored",
                        name,
                        "The topic of site " + context.site() + " is not mirrored, because " + reason + ".",
                        "Add it to topics.exclude. To mirror it, add its exact name to topics.include.");
    }

    private void reportUnknownCopy(String name) {
        context.problems()
                .report(
                        "topic_not_mirrored",
                        name,
                        "The topic of site " + context.site()
                                + " is not mirrored, because it has the configs of a copy.",
                        "If it is a removed site's copy, add it to topics.exclude. Otherwise delete its config message.timestamp.before.max.ms.");
    }

    /** Returns the configs to store, and adds {@code described} to {@code changes} if it differs from the stored ones. */
    private Map<String, String> selectConfirmedConfigs(
            Local stored, Map<String, String> described, long listingNanos, Map<Uuid, ConfigChange> changes) {
        if (firstMissNanos.containsKey(stored.topicId()) || described.isEmpty() || described.equals(stored.configs())) {
            return stored.configs();
        }
        ConfigChange change = unconfirmedChanges.get(stored.topicId());
        if (change == null || !change.configs().equals(described)) {
            change = new ConfigChange(described, System.nanoTime());
        }
        changes.put(stored.topicId(), change);
        // A topic that was never exported has no copied records that other configs could delete.
        return stored.configs().isEmpty() || listingNanos - change.describedNanos() >= CONFIRMATION_DELAY_NANOS
                ? described
                : stored.configs();
    }

    /** Puts the stored topics whose absence is unconfirmed into {@code topics}, and returns the deleted ones. */
    private List<Local> mergeStoredTopics(CatalogState state, Map<String, ListedTopic> topics) {
        List<Local> missingTopics = state.getEntries(Local.class).stream()
                .filter(stored -> !topics.containsKey(stored.name())
                        || !topics.get(stored.name()).topicId().equals(stored.topicId()))
                .toList();
        Set<String> hiddenNames = findHiddenTopics(
                missingTopics.stream()
                        .map(Local::name)
                        .filter(name -> !topics.containsKey(name))
                        .toList(),
                state);
        long nowNanos = System.nanoTime();
        Map<Uuid, Long> missNanos = new HashMap<>();
        List<Local> deletions = new ArrayList<>();
        for (Local stored : missingTopics) {
            long firstNanos = firstMissNanos.getOrDefault(stored.topicId(), nowNanos);
            missNanos.put(stored.topicId(), firstNanos);
            if (nowNanos - firstNanos < CONFIRMATION_DELAY_NANOS || hiddenNames.contains(stored.name())) {
                topics.put(
                        stored.name(),
                        new ListedTopic(stored.name(), stored.topicId(), stored.partitionCount(), false));
            } else if (topics.containsKey(stored.name())) {
                LOG.info("Topic {} was recreated; its ID was {}", stored.name(), stored.topicId());
            } else {
                LOG.info("Topic {} was deleted", stored.name());
                deletions.add(stored);
            }
        }
        firstMissNanos = missNanos;
        return deletions;
    }

    /** Returns those of {@code unlistedNames} that may exist nevertheless. */
    private Set<String> findHiddenTopics(List<String> unlistedNames, CatalogState state) {
        Set<String> hiddenNames = new HashSet<>();
        BiConsumer<String, KafkaException> onFailure = (name, failure) -> {
            if (failure instanceof AuthorizationException
                    || failure instanceof TopicExistsException
                    || failure instanceof TimeoutException) {
                hiddenNames.add(name);
            }
        };
        // A listing silently omits the topics that the worker may not describe, whereas DescribeConfigs fails for them.
        context.admin()
                .describeConfigs(
                        unlistedNames.stream()
                                .filter(name -> state.getCopy(name) == null
                                        && findExclusion(name).isEmpty())
                                .toList(),
                        onFailure);
        // A broker that is creating thousands of logs lists a new copy many seconds after its creation.
        context.admin()
                .validateCreation(
                        unlistedNames.stream()
                                .filter(name -> state.getCopy(name) != null)
                                .toList(),
                        onFailure);
        return hiddenNames;
    }

    private Optional<Exclusion> findExclusion(String name) {
        return TopicNames.findExclusion(context.config().get(), context.site(), name);
    }

    private void reportExclusion(String name, Exclusion exclusion) {
        if (!exclusion.intended()) {
            context.problems()
                    .report(
                            "topic_not_mirrored",
                            name,
                            "The topic of site " + context.site() + " is not mirrored, because " + exclusion.reason()
                                    + ".",
                            "Use another topic name, or add this one to topics.exclude.");
        }
    }
}
