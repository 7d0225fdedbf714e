package io.sitemirror.worker.topic.reconcile;

import io.sitemirror.worker.topic.CopyConfigs;
import io.sitemirror.worker.topic.CopyInputs;
import io.sitemirror.worker.topic.CopyLimits;
import io.sitemirror.worker.topic.CopyRetention;
import io.sitemirror.worker.topic.FormerTopics;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.admin.ConfigRejection;
import io.sitemirror.worker.topic.admin.Durability;
import io.sitemirror.worker.topic.catalog.CatalogEntry.KeptLimits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.ApiException;

/** Collects each copy's {@link CopyInputs}, and creates or alters the topic with the resulting configs. */
final class CopyConfigurator {
    /** A topic that was just created. */
    record CreatedCopy(Uuid topicId, int maxMessageBytes, CopyRetention retention) {}

    private record Derivation(CopyInputs inputs, Map<String, String> configs, CopyRetention retention) {}

    /** By the copy's topic ID, the origin that it still follows while the catalog already has a later one. */
    private final Map<Uuid, OriginTopic> followedOrigins = new HashMap<>();

    private final Map<String, Derivation> derivations = new HashMap<>();
    private final Set<String> unconfirmedNames = new HashSet<>();
    private final ReconcilerContext context;
    private final TopicConfigCache configCache;
    private final RejectedConfigs rejectedConfigs;
    private final CompactionSuspensions suspensions;
    private final CompactionPauses pauses;
    private final CopyProblems copyProblems;
    private Set<String> followedNames = Set.of();
    private Map<String, FormerTopics> formerTopics = Map.of();

    CopyConfigurator(ReconcilerContext context, CompactionPauses pauses) {
        this.context = context;
        this.pauses = pauses;
        configCache = new TopicConfigCache(context);
        rejectedConfigs = new RejectedConfigs(context);
        suspensions = new CompactionSuspensions(context);
        copyProblems = new CopyProblems(context);
    }

    /**
     * Starts a cycle.
     *
     * @param followedNames the copies of the topics in their origins' last lists. No origin confirms another's policy.
     * @param formerTopics what the peers hold, by the copy's name
     */
    void startCycle(Set<String> followedNames, Map<String, FormerTopics> formerTopics) {
        this.followedNames = followedNames;
        this.formerTopics = formerTopics;
    }

    /** Returns whether {@code copy}, which is no longer exported, needs an update. Its configs are otherwise the operator's. */
    boolean lacksProtection(RemoteTopic copy) {
        if (copy.compactsForOrigin()
                || context.store().getState().getRequiredBatchSize(copy.name()) > copy.maxMessageBytes()
                || context.store().getState().findSuspension(copy.name()) != null) {
            return true;
        }
        Map<String, Long> keptLimits = context.store().getState().getKeptLimits(copy.name(), copy.topicId());
        return !getFormerLimits(copy.name()).isEmpty()
                && new CopyRetention(collectNewInputs(copy.name(), copy.origin()))
                        .getKeptLimits().entrySet().stream()
                                .anyMatch(limit -> limit.getValue() > keptLimits.getOrDefault(limit.getKey(), 0L));
    }

    /** Creates a copy of each of {@code origins}, which is keyed by the copy's name. */
    Map<String, CreatedCopy> createCopies(Map<String, OriginTopic> origins) {
        Durability durability = context.admin()
                .resolveDurability(context.config().get().replication().factor());
        Map<String, NewTopic> topics = new HashMap<>();
        origins.forEach((name, origin) -> {
            Derivation derivation = deriveConfigs(name, collectNewInputs(name, origin));
            if (copyProblems.admitCopy(name, derivation.retention())) {
                topics.put(name, durability.defineTopic(name, origin.partitionCount(), derivation.configs()));
            }
        });
        Map<String, CreatedCopy> copies = new HashMap<>();
        context.admin()
                .createTopics(topics, (name, failure) -> {
                    int partitionCount = getDerivation(name).inputs().origin().partitionCount();
                    handleFailure(
                            "Create",
                            name,
                            failure,
                            getDerivation(name).configs(),
                            trial ->
                                    context.admin().validateTopic(durability.defineTopic(name, partitionCount, trial)));
                })
                .forEach((name, topicId) -> copies.put(
                        name,
                        new CreatedCopy(
                                topicId,
                                CopyConfigs.getMaxMessageBytes(
                                        getDerivation(name).configs()),
                                getDerivation(name).retention())));
        return copies;
    }

    /** Returns {@code max.message.bytes} of each copy that has the expected configs afterwards. */
    Map<String, Integer> updateConfigs(Map<String, ExistingCopy> copies) {
        refreshInputs(copies);
        Map<String, Integer> messageLimits = new HashMap<>();
        Map<String, Map<String, String>> changes = new HashMap<>();
        List<KeptLimits> changedLimits = new ArrayList<>();
        copies.forEach((name, copy) -> {
            Map<String, String> current = configCache.getConfigs(name);
            if (!current.isEmpty()) {
                KeptLimits stored = context.store().getState().getLimitsEntry(name, copy.topicId());
                Derivation derivation = deriveConfigs(name, collectInputs(name, copy, current, stored.limits()));
                if (copy.storedOrigin() == null && !copyProblems.admitCopy(name, derivation.retention())) {
                    return;
                }
                KeptLimits kept = new KeptLimits(
                        name,
                        copy.topicId(),
                        derivation.retention().getKeptLimits(),
                        derivation.retention().findFormerLimits(stored.formerLimits()));
                if (!kept.equals(stored)) {
                    changedLimits.add(kept);
                }
                copyProblems.reportRetention(name, derivation.retention());
                messageLimits.put(name, CopyConfigs.getMaxMessageBytes(derivation.configs()));
                if (!current.entrySet().containsAll(derivation.configs().entrySet())) {
                    changes.put(name, selectChanges(current, derivation.configs()));
                }
            }
        });
        context.store().updateEntries(changedLimits, List.of());
        copyProblems.reportDurability(copies.keySet(), configCache);
        Set<String> alteredNames = context.admin()
                .alterConfigs(
                        changes,
                        (name, failure) -> handleFailure(
                                "AlterConfigs",
                                name,
                                failure,
                                changes.getOrDefault(name, Map.of()),
                                trial -> context.admin().validateAlteration(name, trial)));
        alteredNames.forEach(name -> configCache.applyChanges(name, changes.getOrDefault(name, Map.of())));
        messageLimits.keySet().removeIf(name -> changes.containsKey(name) && !alteredNames.contains(name));
        for (String name : messageLimits.keySet()) {
            followedOrigins.remove(Objects.requireNonNull(copies.get(name)).topicId());
            if (getDerivation(name).inputs().compaction() == CopyInputs.Compaction.RESUMING) {
                suspensions.deleteSuspension(name);
            }
        }
        return messageLimits;
    }

    /** Returns whether a copy that {@link #updateConfigs} has returned ignores the compaction of its origin. */
    boolean isCompactionPaused(String name) {
        CopyRetention retention = getDerivation(name).retention();
        return unconfirmedNames.contains(name)
                ? retention.overridesOriginsCompaction()
                : retention.ignoresOriginsCompaction();
    }

    /** Returns false, and reports why, if {@code copy} needs its failed update before it receives further records. */
    boolean admitOutdatedCopy(String name, ExistingCopy copy) {
        OriginTopic followed = copy.storedOrigin();
        if (followed == null
                || !followed.isCompacted()
                || copy.origin().isCompacted()
                || getOverrides(copy.origin()).containsKey(TopicConfig.CLEANUP_POLICY_CONFIG)) {
            return true;
        }
        copyProblems.reportObsoleteCompaction(name);
        return false;
    }

    private void refreshInputs(Map<String, ExistingCopy> copies) {
        rejectedConfigs.expireRejections();
        unconfirmedNames.clear();
        pauses.retainTopics(
                copies.values().stream().map(copy -> copy.origin().topicId()).collect(Collectors.toSet()));
        derivations.keySet().retainAll(copies.keySet());
        Map<String, Uuid> topicIds = new HashMap<>();
        copies.forEach((name, copy) -> {
            topicIds.put(name, copy.topicId());
            if (copy.storedOrigin() != null && !copy.storedOrigin().equals(copy.origin())) {
                followedOrigins.putIfAbsent(copy.topicId(), copy.storedOrigin());
            }
        });
        configCache.refreshConfigs(topicIds);
    }

    private CopyInputs collectNewInputs(String name, OriginTopic origin) {
        return CopyInputs.forNewCopy(
                origin,
                getFormerLimits(name),
                getOverrides(origin),
                isPolicyCurrent(name, origin) ? CopyLimits.NONE : CopyLimits.NONE.withCompactionPaused(),
                rejectedConfigs.getOmittedNames(name));
    }

    private boolean isPolicyCurrent(String name, OriginTopic origin) {
        return followedNames.contains(name) && pauses.isListed(origin.site());
    }

    private CompactionPauses.Pause selectPause(String name, ExistingCopy copy, Map<String, String> currentConfigs) {
        if (copy.empty() || !followedNames.contains(name)) {
            return isPolicyCurrent(name, copy.origin())
                    ? CompactionPauses.Pause.NONE
                    : CompactionPauses.Pause.ORIGIN_UNKNOWN;
        }
        RemoteTopic stored = context.store().getCatalog().get().remoteTopics().get(name);
        return pauses.getPause(copy.origin(), currentConfigs, stored != null && stored.compactsForOrigin());
    }

    private Map<String, Long> getFormerLimits(String name) {
        return formerTopics.getOrDefault(name, FormerTopics.NONE).limits();
    }

    private CopyInputs collectInputs(
            String name, ExistingCopy copy, Map<String, String> currentConfigs, Map<String, Long> keptLimits) {
        CopyLimits limits = context.copyLimits().apply(copy.topicId(), copy.origin());
        CompactionPauses.Pause pause = selectPause(name, copy, currentConfigs);
        if (pause == CompactionPauses.Pause.UNCONFIRMED) {
            unconfirmedNames.add(name);
        }
        return new CopyInputs(
                copy.origin(),
                currentConfigs,
                copy.empty(),
                followedOrigins.containsKey(copy.topicId()) ? followedOrigins.get(copy.topicId()) : copy.storedOrigin(),
                keptLimits,
                getFormerLimits(name),
                getOverrides(copy.origin()),
                pause == CompactionPauses.Pause.NONE ? limits : limits.withCompactionPaused(),
                context.store().getState().getRequiredBatchSize(name),
                context.store().getState().hasRetentionMargin(name),
                suspensions.getCompaction(name),
                rejectedConfigs.getOmittedNames(name));
    }

    private Map<String, String> getOverrides(OriginTopic origin) {
        return context.config().get().topics().getOverrides(context.site(), origin.name());
    }

    private Derivation deriveConfigs(String name, CopyInputs inputs) {
        Derivation derivation = derivations.get(name);
        if (derivation == null || !derivation.inputs().equals(inputs)) {
            CopyRetention retention = new CopyRetention(inputs);
            derivation = new Derivation(
                    inputs, CopyConfigs.intern(Map.copyOf(CopyConfigs.computeExpected(inputs))), retention);
            derivations.put(name, derivation);
        }
        return derivation;
    }

    private Derivation getDerivation(String name) {
        return Objects.requireNonNull(derivations.get(name));
    }

    /** Leaves an unchanged retention out, so that a stale description does not undo an operator's change. */
    private static Map<String, String> selectChanges(Map<String, String> current, Map<String, String> expected) {
        Map<String, String> changes = new HashMap<>(expected);
        if (CopyRetention.NAMES.stream().allMatch(name -> Objects.equals(current.get(name), expected.get(name)))) {
            changes.keySet().removeAll(CopyRetention.NAMES);
        }
        return changes;
    }

    private void handleFailure(
            String aclOperation,
            String name,
            KafkaException failure,
            Map<String, String> configs,
            ConfigRejection.Validator validator) {
        BiConsumer<String, KafkaException> reportFailure = context.problems().createFailureHandler(aclOperation);
        if (!ConfigRejection.isRejection(failure)) {
            reportFailure.accept(name, failure);
            return;
        }
        try {
            rejectedConfigs.handleRejection(
                    name,
                    failure,
                    configs,
                    getDerivation(name).inputs().overrides().keySet(),
                    validator);
        } catch (ApiException e) {
            reportFailure.accept(name, e);
        }
    }
}
