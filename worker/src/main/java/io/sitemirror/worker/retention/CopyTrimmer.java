package io.sitemirror.worker.retention;

import io.sitemirror.worker.retention.BoundaryFinder.Boundary;
import io.sitemirror.worker.topic.CopyLimits;
import io.sitemirror.worker.topic.CopyRetention;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TrimPolicy;
import io.sitemirror.worker.verify.DigestService;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.InterruptException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the rounds of one term of a leader. A round deletes only on an answer that the origin gives in that round. */
final class CopyTrimmer {
    private static final Logger LOG = LoggerFactory.getLogger(CopyTrimmer.class);

    /** A single round can fail in a broker's failover. */
    private static final int MIN_REPORTED_FAILURE_COUNT = 3;

    /**
     * What the copies' configs must reflect until the next round.
     *
     * @param pendingDeletionIds see {@link CopyLimits#deletionPending}
     * @param exhaustedIds see {@link CopyLimits#storageExhausted}
     * @param laggingTopicIds see {@link PeerProgress#getLaggingTopicIds}
     */
    record Result(Set<Uuid> pendingDeletionIds, Set<Uuid> exhaustedIds, Set<Uuid> laggingTopicIds) {
        static final Result EMPTY = new Result(Set.of(), Set.of(), Set.of());
    }

    private final Map<String, Integer> failureCounts = new HashMap<>();

    /** The last failure of this round, by origin site or internal topic. */
    private final Map<String, String> failures = new HashMap<>();

    /** The pairs of a peer and an origin for which a relayed request has failed in this round. */
    private final Set<List<String>> failedRoutes = new HashSet<>();

    private final RetentionContext context;
    private final TrimHistoryStore histories;
    private final PeerProgress peers;
    private final FullDisks fullDisks;
    private final BoundaryFinder finder;
    private final RecordDeleter deleter;
    private final EarlyExpiryDetector earlyExpiry;

    CopyTrimmer(RetentionContext context, TrimHistoryStore histories) {
        this.context = context;
        this.histories = histories;
        peers = new PeerProgress(context);
        fullDisks = new FullDisks(context);
        finder = new BoundaryFinder(context, histories, peers, fullDisks);
        deleter = new RecordDeleter(context);
        earlyExpiry = new EarlyExpiryDetector(context);
    }

    Result runRound() {
        List<RemoteTopic> copies = context.catalog().get().remoteTopics().values().stream()
                .sorted(Comparator.comparing(RemoteTopic::name))
                .toList();
        Set<Uuid> topicIds = copies.stream().map(RemoteTopic::topicId).collect(Collectors.toSet());
        Map<String, TrimPolicy> policies = derivePolicies(copies);
        Set<Uuid> exhaustedIds = new HashSet<>();
        fullDisks.startRound();
        peers.startRound(topicIds);
        finder.startRound(topicIds);
        earlyExpiry.startRound(topicIds);
        failedRoutes.clear();
        deleter.checkPermissions(copies.stream()
                .filter(copy -> policies.containsKey(copy.name()))
                .toList());
        if (tryStep(TrimHistoryStore.TOPIC, () -> histories.loadHistories(topicIds))) {
            copies.stream()
                    .filter(copy ->
                            policies.containsKey(copy.name()) || copy.origin().isCompacted())
                    .collect(Collectors.groupingBy(copy -> copy.origin().site()))
                    .forEach((origin, originCopies) -> exhaustedIds.addAll(trimCopies(origin, originCopies, policies)));
            tryStep(TrimHistoryStore.TOPIC, histories::storeChanges);
        }
        reportFailures();
        context.problems().finishCycle();
        return new Result(deleter.getCompactOnlyIds(), exhaustedIds, peers.getLaggingTopicIds());
    }

    private Map<String, TrimPolicy> derivePolicies(List<RemoteTopic> copies) {
        Map<String, TrimPolicy> policies = new HashMap<>();
        copies.forEach(copy -> policies.computeIfAbsent(
                copy.name(),
                name -> TrimPolicy.derivePolicy(
                        copy.origin(),
                        context.config()
                                .get()
                                .topics()
                                .getOverrides(context.site(), copy.origin().name()),
                        context.catalogState().get().getKeptLimits(name, copy.topicId()))));
        removeOperatorManagedCopies(copies, policies);
        return policies;
    }

    /** The leader no longer reads the configs of a copy whose origin is deleted or excluded. An operator may have set them. */
    private void removeOperatorManagedCopies(List<RemoteTopic> copies, Map<String, TrimPolicy> policies) {
        List<String> names = copies.stream()
                .filter(copy -> !copy.exported()
                        && policies.containsKey(copy.name())
                        && copy.origin().getRetentionMs() != Long.MAX_VALUE)
                .map(RemoteTopic::name)
                .toList();
        Map<String, Map<String, String>> configs = context.admin().describeConfigs(names, (name, failure) -> {});
        names.stream()
                .filter(name -> !CopyRetention.isRaisedLimit(
                        TopicConfig.RETENTION_MS_CONFIG,
                        configs.getOrDefault(name, Map.of()).getOrDefault(TopicConfig.RETENTION_MS_CONFIG, "")))
                .forEach(policies::remove);
    }

    /** Returns the topic IDs of those {@code copies} on full disks whose old records the workers may not delete. */
    private List<Uuid> trimCopies(String origin, List<RemoteTopic> copies, Map<String, TrimPolicy> policies) {
        List<CopyPartition> partitions = copies.stream()
                .flatMap(copy -> CopyPartition.listPartitions(copy).stream())
                .toList();
        Map<TopicPartition, Boundary> boundaries = new HashMap<>();
        for (int start = 0; start < partitions.size(); start += DigestService.MAX_RANGES_PER_REQUEST) {
            List<CopyPartition> batch = partitions.subList(
                    start, Math.min(partitions.size(), start + DigestService.MAX_RANGES_PER_REQUEST));
            peers.refreshEnds(batch);
            List<CopyPartition> trimmed = batch.stream()
                    .filter(partition -> policies.containsKey(partition.copy().name()))
                    .toList();
            if (!context.sites().isReachable(origin)) {
                trimThroughPeers(trimmed, policies);
            } else if (!trimmed.isEmpty()) {
                tryStep(
                        origin,
                        () -> boundaries.putAll(
                                trimPartitions(origin, trimmed, policies, createFailureHandler(origin))));
                tryStep(origin, () -> earlyExpiry.checkPartitions(trimmed, deleter::isDenied));
            }
        }
        Set<String> deletableNames = boundaries.entrySet().stream()
                .filter(entry -> !entry.getValue().isEmpty())
                .map(entry -> entry.getKey().topic())
                .collect(Collectors.toSet());
        return copies.stream()
                .filter(copy ->
                        deleter.isDenied(copy) && deletableNames.contains(copy.name()) && fullDisks.containsCopy(copy))
                .map(RemoteTopic::topicId)
                .toList();
    }

    /** Records still arrive if only the path to their origin is cut. A failure is expected, because the origin may be dark. */
    private void trimThroughPeers(List<CopyPartition> partitions, Map<String, TrimPolicy> policies) {
        List<CopyPartition> remaining = new ArrayList<>(partitions);
        for (String peer : context.config().get().getOtherSites(context.site())) {
            List<CopyPartition> shared = remaining.stream()
                    .filter(partition -> peers.getPeers(partition).contains(peer))
                    .toList();
            if (shared.isEmpty() || !context.sites().isReachable(peer)) {
                continue;
            }
            String origin = shared.get(0).copy().origin().site();
            try {
                if (!failedRoutes.contains(List.of(peer, origin))) {
                    trimPartitions(peer, shared, policies, createFailureHandler(origin));
                    remaining.removeAll(Set.copyOf(shared));
                }
            } catch (InterruptException e) {
                throw e;
            } catch (KafkaException e) {
                LOG.debug("Site {} relays no log starts of site {}: {}", peer, origin, e.getMessage());
                failedRoutes.add(List.of(peer, origin));
            }
        }
    }

    private Map<TopicPartition, Boundary> trimPartitions(
            String route,
            List<CopyPartition> partitions,
            Map<String, TrimPolicy> policies,
            BiConsumer<TopicPartition, KafkaException> onFailure) {
        Map<TopicPartition, Boundary> boundaries = finder.findBoundaries(route, partitions, policies, onFailure);
        Map<CopyPartition, Long> endOffsets = new HashMap<>();
        for (CopyPartition partition : partitions) {
            Boundary boundary = boundaries.get(partition.getTopicPartition());
            if (boundary != null && !boundary.isEmpty() && !deleter.isDenied(partition.copy())) {
                endOffsets.put(partition, boundary.endOffset());
                if (boundary.forcedByDisk()) {
                    reportEarlyDeletion(partition);
                }
            }
        }
        deleter.deleteRecords(endOffsets, onFailure);
        return boundaries;
    }

    private void reportEarlyDeletion(CopyPartition partition) {
        context.problems()
                .reportIncident(
                        "peer_retention_shortened",
                        partition.getTopicPartition().toString(),
                        "Site %s deletes records that their origin has deleted and that %s may lack, because a disk has less than replication.min-free-disk-percent free."
                                .formatted(context.site(), String.join(" or ", peers.getPeers(partition))),
                        "Add disk space, or restore the lagging site. It reports offsets_deleted for the records that it never gets.");
    }

    private BiConsumer<TopicPartition, KafkaException> createFailureHandler(String origin) {
        return (partition, failure) -> failures.put(origin, partition + ": " + failure.getMessage());
    }

    private boolean tryStep(String subject, Runnable step) {
        try {
            step.run();
            return true;
        } catch (InterruptException e) {
            throw e;
        } catch (KafkaException e) {
            failures.put(subject, String.valueOf(e.getMessage()));
            return false;
        }
    }

    private void reportFailures() {
        failureCounts.keySet().retainAll(failures.keySet());
        failures.forEach((subject, cause) -> {
            LOG.info("The deletion of old records of copies is postponed ({}): {}", subject, cause);
            if (failureCounts.merge(subject, 1, Integer::sum) >= MIN_REPORTED_FAILURE_COUNT) {
                context.problems()
                        .report(
                                "copy_trimming_failed",
                                subject,
                                "Copies at site " + context.site()
                                        + " keep records that their origin has deleted, and grow: " + cause,
                                "Remove the cause; the deletion is retried.");
            }
        });
        failures.clear();
    }
}
