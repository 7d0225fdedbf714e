package io.sitemirror.worker.offsetsync.log;

import io.sitemirror.worker.kafka.LeaderEpochs;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.proto.EndedEpoch;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.topic.TopicCatalog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Samples the log end of every mirrored partition by leader epoch. Kafka stores no trace of a truncation, so only these
 * samples distinguish it from a clean leader change. All calls are on one scheduler.
 */
public final class EpochMonitor {
    static final int MAX_EPOCH_COUNT = 8;

    /** Keeps a response below the message size limit. */
    private static final int MAX_SHARED_EPOCH_COUNT = 10_000;

    /** Twice the time after which {@link CommitEpochCheck} needs no samples. */
    private static final long MAX_SHARED_AGE_MS = Duration.ofMinutes(10).toMillis();

    private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(5);

    /** After this time without a sample, the next one confirms the topic ID again. */
    private static final long MAX_SAMPLE_AGE_NANOS = Duration.ofMinutes(1).toNanos();

    /**
     * What this worker knows about a past leader epoch.
     *
     * @param reachedOffset the highest sampled log end
     * @param endedByMs when this worker first saw a later epoch
     */
    record Observation(long reachedOffset, long endedByMs) {
        Observation merge(Observation other) {
            return new Observation(Math.max(reachedOffset, other.reachedOffset), Math.min(endedByMs, other.endedByMs));
        }
    }

    private final Scheduler scheduler;
    private final LogReader reader;
    private final LeaderEpochs leaderEpochs;
    private Map<TopicIdPartition, PartitionHistory> histories = new HashMap<>();

    public EpochMonitor(Scheduler scheduler, LogReader reader, LeaderEpochs leaderEpochs) {
        this.scheduler = scheduler;
        this.reader = reader;
        this.leaderEpochs = leaderEpochs;
    }

    /** Starts sampling the partitions of {@code catalog}, including those for which no group has committed yet. */
    public void start(ObservableValue<TopicCatalog> catalog) {
        catalog.subscribe(scheduler, this::applyCatalog);
        scheduler.execute(() -> {
            leaderEpochs.addUpdateListener(this::sampleNewEpochs);
            scheduler.scheduleRepeatedly(
                    SAMPLE_INTERVAL, () -> histories.values().forEach(PartitionHistory::sampleLogEnd));
        });
    }

    /** Returns what this worker knows about the epochs that have ended recently. */
    public List<EndedEpoch> listEndedEpochs() {
        List<EndedEpoch> result = new ArrayList<>();
        for (PartitionHistory history : histories.values()) {
            if (result.size() < MAX_SHARED_EPOCH_COUNT && history.epochs.size() + history.peerObservations.size() > 1) {
                history.addEndedEpochs(result);
            }
        }
        return result;
    }

    /** Adds what other workers saw, possibly while this one was down or paused. */
    public void mergeEndedEpochs(List<EndedEpoch> endedEpochs) {
        for (EndedEpoch ended : endedEpochs) {
            PartitionHistory history = histories.get(new TopicIdPartition(
                    TopicIds.fromProto(ended.getTopicId()), ended.getPartition(), ended.getTopic()));
            if (history != null) {
                history.mergeObservation(
                        ended.getLeaderEpoch(),
                        new Observation(ended.getReachedOffset(), scheduler.getCurrentTimeMillis() - ended.getAgeMs()));
            }
        }
    }

    Observation getObservation(TopicIdPartition partition, int leaderEpoch) {
        PartitionHistory history = histories.get(partition);
        return history == null ? new Observation(0, Long.MAX_VALUE) : history.getObservation(leaderEpoch);
    }

    private void applyCatalog(TopicCatalog catalog) {
        Map<TopicIdPartition, PartitionHistory> previous = histories;
        histories = new HashMap<>();
        catalog.exportedTopics()
                .forEach((name, topic) -> moveHistories(previous, name, topic.topicId(), topic.partitionCount()));
        catalog.remoteTopics()
                .forEach((name, topic) -> moveHistories(previous, name, topic.topicId(), topic.partitionCount()));
        previous.forEach((partition, history) -> {
            if (history.lookup != null) {
                history.lookup.cancel();
            }
            if (!catalog.exportedTopics().containsKey(partition.topic())
                    && !catalog.remoteTopics().containsKey(partition.topic())) {
                leaderEpochs.removeTopic(partition.topic());
            }
        });
        sampleNewEpochs();
        if (histories.values().stream().anyMatch(history -> history.epochs.isEmpty())) {
            leaderEpochs.requestUpdate();
        }
    }

    private void sampleNewEpochs() {
        for (PartitionHistory history : histories.values()) {
            if (history.requestedEpoch != leaderEpochs.getLeaderEpoch(history.partition)) {
                history.sampleLogEnd();
            }
        }
    }

    /** Moves the histories of {@code topic} out of {@code previous}, and creates the missing ones. */
    private void moveHistories(
            Map<TopicIdPartition, PartitionHistory> previous, String topic, Uuid topicId, int partitionCount) {
        for (int index = 0; index < partitionCount; index++) {
            histories.computeIfAbsent(new TopicIdPartition(topicId, index, topic), partition -> {
                PartitionHistory history = previous.remove(partition);
                return history == null ? new PartitionHistory(partition) : history;
            });
        }
    }

    private static final class EpochSamples {
        final long firstSeenMs;
        long reachedOffset;
        long sampleNanos;
        /** Whether the last sample is recent. */
        boolean recent;

        EpochSamples(long firstSeenMs) {
            this.firstSeenMs = firstSeenMs;
        }
    }

    private final class PartitionHistory {
        private final TopicIdPartition partition;
        private final NavigableMap<Integer, EpochSamples> epochs = new TreeMap<>();
        private final NavigableMap<Integer, Observation> peerObservations = new TreeMap<>();
        private long updateNanos;
        private int requestedEpoch = -1;
        private @Nullable Cancellable lookup;

        PartitionHistory(TopicIdPartition partition) {
            this.partition = partition;
        }

        Observation getObservation(int leaderEpoch) {
            updateEpoch();
            EpochSamples samples = epochs.get(leaderEpoch);
            Map.Entry<Integer, EpochSamples> next = epochs.higherEntry(leaderEpoch);
            long endedByMs = next == null ? Long.MAX_VALUE : next.getValue().firstSeenMs;
            Observation own =
                    samples == null ? new Observation(0, endedByMs) : new Observation(samples.reachedOffset, endedByMs);
            return own.merge(peerObservations.getOrDefault(leaderEpoch, own));
        }

        void mergeObservation(int leaderEpoch, Observation observation) {
            peerObservations.merge(leaderEpoch, observation, Observation::merge);
            if (peerObservations.size() > MAX_EPOCH_COUNT) {
                peerObservations.pollFirstEntry();
            }
        }

        void addEndedEpochs(List<EndedEpoch> result) {
            Set<Integer> knownEpochs = new TreeSet<>(epochs.keySet());
            knownEpochs.addAll(peerObservations.keySet());
            long nowMs = scheduler.getCurrentTimeMillis();
            for (int leaderEpoch : knownEpochs) {
                Observation observation = getObservation(leaderEpoch);
                if (observation.endedByMs() <= nowMs && nowMs - observation.endedByMs() <= MAX_SHARED_AGE_MS) {
                    result.add(EndedEpoch.newBuilder()
                            .setTopic(partition.topic())
                            .setTopicId(TopicIds.toProto(partition.topicId()))
                            .setPartition(partition.partition())
                            .setLeaderEpoch(leaderEpoch)
                            .setReachedOffset(observation.reachedOffset())
                            .setAgeMs(nowMs - observation.endedByMs())
                            .build());
                }
            }
        }

        void sampleLogEnd() {
            int leaderEpoch = updateEpoch();
            EpochSamples samples = epochs.get(leaderEpoch);
            if (samples == null || lookup != null) {
                return;
            }
            requestedEpoch = leaderEpoch;
            Consumer<LogPosition> onEnd = end -> {
                lookup = null;
                // Brokers reject a lookup from outdated metadata, so the cache has the epoch of the response.
                if (updateEpoch() == leaderEpoch) {
                    samples.reachedOffset = Math.max(samples.reachedOffset, end.offset());
                    samples.sampleNanos = scheduler.getNanoTime();
                    samples.recent = true;
                }
            };
            // A leader that has confirmed the topic ID never returns to a deleted topic's log.
            lookup = samples.recent
                    ? reader.findEpochEnd(partition.topicPartition(), leaderEpoch, onEnd, error -> {})
                    : reader.findEpochEndByTopicId(partition, leaderEpoch, onEnd, error -> {});
        }

        /** Expires the last sample, also after a pause of this worker, and returns the cached leader epoch or -1. */
        private int updateEpoch() {
            long nowNanos = scheduler.getNanoTime();
            if (!epochs.isEmpty()) {
                EpochSamples last = epochs.lastEntry().getValue();
                last.recent &= nowNanos - last.sampleNanos <= MAX_SAMPLE_AGE_NANOS
                        && nowNanos - updateNanos <= 2 * SAMPLE_INTERVAL.toNanos();
            }
            updateNanos = nowNanos;
            int leaderEpoch = leaderEpochs.getLeaderEpoch(partition);
            if (leaderEpoch >= 0 && !epochs.containsKey(leaderEpoch)) {
                epochs.put(leaderEpoch, new EpochSamples(scheduler.getCurrentTimeMillis()));
                if (epochs.size() > MAX_EPOCH_COUNT) {
                    epochs.pollFirstEntry();
                }
            }
            return leaderEpoch;
        }
    }
}
