package io.sitemirror.worker.migration;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.config.MirrorMakerConnector;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.migration.TargetCluster.LogOffsets;
import io.sitemirror.worker.topic.AdoptedPrefix;
import io.sitemirror.worker.topic.reconcile.CopyAdopter;
import io.sitemirror.worker.topic.reconcile.CopyAdopter.Adopted;
import io.sitemirror.worker.topic.reconcile.CopyAdopter.Candidate;
import io.sitemirror.worker.topic.reconcile.CopyAdopter.Decision;
import io.sitemirror.worker.topic.reconcile.CopyAdopter.Deferred;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Adopts the remote topics of a MirrorMaker 2 flow that has stopped.
 *
 * <p>MirrorMaker 2 stores progress only for acknowledged records, and the progress is read before the log ends. Every
 * record below the progress is therefore below the adopted end, so there is no gap. The other conditions avoid
 * duplicates: its group is empty, no transaction is open, and the topic has not grown for {@link #MIN_IDLE_TIME}.
 */
public final class MirrorMakerAdopter implements CopyAdopter {
    static final Duration MIN_IDLE_TIME = Duration.ofSeconds(3);

    private record Observation(List<Long> endOffsets, long sinceNanos) {}

    private final Map<String, Observation> observations = new HashMap<>();
    private final TargetCluster cluster;
    private final LongSupplier nanoClock;

    public MirrorMakerAdopter(
            Admin admin, KafkaClients clients, Function<String, MirrorMakerConnector> connectorsByOrigin) {
        this(new BrokerTargetCluster(admin, clients, connectorsByOrigin), System::nanoTime);
    }

    MirrorMakerAdopter(TargetCluster cluster, LongSupplier nanoClock) {
        this.cluster = cluster;
        this.nanoClock = nanoClock;
    }

    @Override
    public Map<String, Decision> inspectCandidates(String originSite, List<Candidate> candidates) {
        if (cluster.isMirrorMakerRunning(originSite)) {
            // It would also write to a copy that is created now.
            Decision deferred = new Deferred(
                    "MirrorMaker 2 is still running: the Kafka Connect group of its flow from " + originSite
                            + " has members.",
                    "Stop all of its processes for this site with SIGTERM. Copying then continues from its progress.");
            return candidates.stream().collect(Collectors.toMap(Candidate::name, unused -> deferred));
        }
        long startNanos = nanoClock.getAsLong();
        StoredProgress progress = cluster.readProgress(originSite);
        Map<TopicPartition, LogOffsets> offsets = cluster.listOffsets(candidates.stream()
                .flatMap(MirrorMakerAdopter::streamPartitions)
                .toList());
        Map<String, Decision> decisions = new HashMap<>();
        for (Candidate candidate : candidates) {
            List<LogOffsets> logs = streamPartitions(candidate)
                    .map(partition -> Objects.requireNonNull(offsets.get(partition)))
                    .toList();
            Decision decision = inspectCandidate(candidate, logs, progress, startNanos);
            if (decision != null) {
                decisions.put(candidate.name(), decision);
            }
        }
        return decisions;
    }

    private @Nullable Decision inspectCandidate(
            Candidate candidate, List<LogOffsets> logs, StoredProgress progress, long startNanos) {
        Map<Integer, AdoptedPrefix> prefixes = new HashMap<>();
        for (int index = 0; index < logs.size(); index++) {
            LogOffsets log = logs.get(index);
            Long nextOffset = progress.findNextOffset(
                    new TopicPartition(candidate.origin().name(), index));
            if (nextOffset == null && !log.isEmpty()) {
                return new Deferred(
                        "Partition " + index + " holds records, but MirrorMaker 2 has stored no progress for it.",
                        "Check migration.connectors if it ran in a Kafka Connect cluster. Otherwise run it again and stop it with SIGTERM. Deleting the topic copies it again, but destroys the records that its origin no longer has.");
            }
            // Progress for a partition that was never written belongs to a deleted topic.
            if (nextOffset != null && log.endOffset() > 0) {
                OriginPosition originEnd =
                        new OriginPosition(candidate.origin().topicId(), OriginPosition.UNKNOWN_EPOCH, nextOffset);
                prefixes.put(index, new AdoptedPrefix(log.endOffset(), originEnd));
            }
        }
        if (prefixes.isEmpty()) {
            return null;
        }
        if (!checkIdle(candidate.name(), logs, startNanos)) {
            return new Deferred(
                    "The topic has an open transaction, or has not yet been idle for " + MIN_IDLE_TIME.toSeconds()
                            + " s.",
                    "If this persists, stop the topic's producer.");
        }
        // A topic that starts with origin headers is SiteMirror's own copy, to which the progress does not apply.
        return logs.stream().allMatch(LogOffsets::isEmpty)
                        || cluster.containsForeignRecords(candidate.name(), logs.size())
                ? new Adopted(completePrefixes(candidate, prefixes))
                : null;
    }

    private Map<Integer, AdoptedPrefix> completePrefixes(Candidate candidate, Map<Integer, AdoptedPrefix> prefixes) {
        Map<Integer, Long> timestamps = cluster.findMaxTimestamps(candidate.name(), prefixes.keySet());
        Map<TopicPartition, Long> copiedStartOffsets = cluster.findCopiedStartOffsets(
                streamPartitions(candidate).toList(), candidate.origin().topicId());
        prefixes.replaceAll((index, prefix) -> new AdoptedPrefix(
                copiedStartOffsets.getOrDefault(new TopicPartition(candidate.name(), index), prefix.copyEndOffset()),
                prefix.originEnd(),
                timestamps.getOrDefault(index, -1L)));
        return Map.copyOf(prefixes);
    }

    /** Records the log ends, and returns whether they had been unchanged for long enough at {@code startNanos}. */
    private boolean checkIdle(String name, List<LogOffsets> logs, long startNanos) {
        List<Long> endOffsets = logs.stream().map(LogOffsets::endOffset).toList();
        Observation observation = observations.get(name);
        if (observation == null || !observation.endOffsets().equals(endOffsets)) {
            observations.put(name, new Observation(endOffsets, nanoClock.getAsLong()));
            return false;
        }
        return startNanos - observation.sinceNanos() >= MIN_IDLE_TIME.toNanos()
                && logs.stream().noneMatch(LogOffsets::hasOpenTransaction);
    }

    private static Stream<TopicPartition> streamPartitions(Candidate candidate) {
        return IntStream.range(0, candidate.partitionCount())
                .mapToObj(index -> new TopicPartition(candidate.name(), index));
    }
}
