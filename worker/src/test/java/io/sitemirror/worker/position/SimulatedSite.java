package io.sitemirror.worker.position;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.HistoryPosition;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.offsetsync.ConvertedCommit;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.offsetsync.OriginGap;
import io.sitemirror.worker.proto.PositionsRequest;
import io.sitemirror.worker.testing.SimulatedProcess;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * A site whose log offsets a scenario sets directly. Every site has the topic {@code orders} with one
 * partition. A copy's offsets are those of its origin plus a constant, so that an untranslated offset is always wrong.
 */
final class SimulatedSite extends AbstractSite {
    private static final Uuid TOPIC_ID = new Uuid(1, 1);
    private static final String TOPIC = "orders";
    private static final long FIRST_HISTORY_ID = 1;
    private static final long REPLACEMENT_HISTORY_ID = 2;

    /** Converts by the offsets that the test has set. */
    private final class ScriptedTranslator implements OffsetTranslator {
        private final Set<OriginPosition> lookedUpPositions = new HashSet<>();
        private final SimulatedProcess process;
        private ChangeListener changeListener;

        ScriptedTranslator(SimulatedProcess process) {
            this.process = process;
        }

        @Override
        public @Nullable OriginPosition toOrigin(TopicPartition partition, long offset, int leaderEpoch) {
            String origin = getOrigin(partition);
            long originOffset = offset - getShift(origin);
            long endOffset = endOffsets.get(origin);
            return originOffset > endOffset + foreignRecordCount + markerCount
                    ? null
                    : new OriginPosition(TOPIC_ID, originLeaderEpoch, Math.min(originOffset, endOffset));
        }

        @Override
        public @Nullable LocalPosition toLocal(TopicPartition partition, OriginPosition position) {
            if (!lookupDelay.isZero() && !lookedUpPositions.contains(position)) {
                process.schedule(lookupDelay, () -> {
                    lookedUpPositions.add(position);
                    changeListener.onChange(partition, false);
                });
                return null;
            }
            String origin = getOrigin(partition);
            if (position.offset() < startOffset) {
                return new LocalPosition(startOffset + getShift(origin), LocalPosition.Kind.RAISED);
            }
            if (position.leaderEpoch() == 0 && position.offset() > firstEpochEndOffset) {
                return new LocalPosition(firstEpochEndOffset + getShift(origin), LocalPosition.Kind.DIVERGED);
            }
            long offset = Math.min(position.offset(), endOffsets.get(origin));
            return new LocalPosition(
                    Math.min(offset, endOffsets.get(origin) - originMarkerCount)
                            + getShift(origin)
                            + (offset == endOffsets.get(origin) ? markerCount : 0),
                    offset < position.offset() ? LocalPosition.Kind.CLAMPED : LocalPosition.Kind.EXACT);
        }

        @Override
        public @Nullable LocalPosition toLocal(
                TopicPartition partition, OriginPosition position, @Nullable List<OriginGap> gaps, long groupOffset) {
            long lostOffset = lostTailOffset + getShift(getOrigin(partition));
            return lostTailOffset >= 0
                            && groupOffset != -1
                            && groupOffset <= lostOffset
                            && position.offset() > lostTailOffset
                    ? new LocalPosition(lostOffset, LocalPosition.Kind.BEFORE_GAP)
                    : toLocal(partition, position);
        }

        @Override
        public HistoryPosition identifyPosition(TopicPartition partition, long offset, OriginPosition position) {
            long historyId = position.offset() > replacementStartOffset ? REPLACEMENT_HISTORY_ID : FIRST_HISTORY_ID;
            return HistoryPosition.of(position, identifiesHistories ? historyId : HistoryEntry.NO_ID);
        }

        @Override
        public @Nullable LocalPosition translatePosition(
                TopicPartition partition,
                HistoryPosition position,
                @Nullable List<OriginGap> gaps,
                long groupOffset,
                long readEndOffset) {
            String origin = getOrigin(partition);
            boolean lost = position.historyId() == FIRST_HISTORY_ID && position.offset() > replacementStartOffset;
            return lost && getEndOffset(origin) >= replacementStartOffset
                    ? new LocalPosition(replacementStartOffset + getShift(origin), LocalPosition.Kind.DIVERGED)
                    : toLocal(partition, position.toOriginPosition(), gaps, groupOffset, readEndOffset);
        }

        @Override
        public List<OriginGap> findGaps(TopicPartition partition) {
            return copyGaps;
        }

        @Override
        public @Nullable ConvertedCommit convertCommit(
                TopicPartition partition, long offset, int leaderEpoch, long timestampMs) {
            OriginPosition position = toOrigin(partition, offset, leaderEpoch);
            return position == null
                    ? null
                    : new ConvertedCommit(position, true, getOrigin(partition).equals(name) ? null : List.of());
        }

        @Override
        public @Nullable ConvertedCommit convertCommit(
                TopicPartition partition,
                long offset,
                int leaderEpoch,
                long timestampMs,
                int staleEpoch,
                Supplier<List<ConvertedCommit>> previous) {
            ConvertedCommit result = convertCommit(partition, offset, leaderEpoch, timestampMs);
            return result == null && commitsBeyondEndKeepPosition
                    ? previous.get().stream()
                            .max(Comparator.comparingLong(
                                    commit -> commit.position().offset()))
                            .orElseThrow()
                            .toInexact()
                    : result;
        }

        @Override
        public boolean isTopicCurrent(TopicPartition partition, long nanoTime) {
            // Like the real translator, it confirms no topic that the catalog lacks.
            return catalogCurrent
                    && (catalog.get().exportedTopics().containsKey(partition.topic())
                            || catalog.get().remoteTopics().containsKey(partition.topic()));
        }

        @Override
        public long findLogStart(TopicPartition partition) {
            return Math.min(startOffset + getShift(getOrigin(partition)), findLogEnd(partition, 0));
        }

        @Override
        public long findLogEnd(TopicPartition partition, long nanoTime) {
            return getEndOffset(getOrigin(partition)) + getShift(getOrigin(partition));
        }

        @Override
        public void setChangeListener(ChangeListener listener) {
            changeListener = listener;
        }
    }

    /** The first origin offset that this site still holds of every partition. */
    long startOffset;

    /** The origin offset of a record that every partition holds although its origin has lost it, or -1. */
    long lostTailOffset = -1;

    /** The origin leader epoch of the commits that this site converts. */
    int originLeaderEpoch;

    /** The origin offset at which leader epoch 0 ends in this site's logs. */
    long firstEpochEndOffset = Long.MAX_VALUE;

    /** Whether commits get a history ID. Those of 023d4171 have none. */
    boolean identifiesHistories = true;

    /** The origin offset from which this site's logs hold the records that a restored origin has written. */
    long replacementStartOffset = Long.MAX_VALUE;

    /** The gaps that every copy has found after its commits. */
    List<OriginGap> copyGaps = List.of();

    /** Whether such commits convert as after a confirmed log end. Otherwise they are pending. */
    boolean commitsBeyondEndKeepPosition;

    /** How many markers follow the last record of every partition. A translation passes them. */
    long markerCount;

    /** How many of the last origin offsets of every partition are markers, which take no offset at this site. */
    long originMarkerCount;

    /** How many records another replicator has appended to every partition. */
    long foreignRecordCount;

    /** How long the first translation of each position is pending. */
    Duration lookupDelay = Duration.ZERO;

    private final Map<String, Long> endOffsets = new HashMap<>();
    private final List<ScriptedTranslator> translators = new ArrayList<>();
    private final UnaryOperator<OffsetTranslator> translatorDecorator;
    private boolean catalogCurrent = true;

    SimulatedSite(AbstractMesh<?> mesh, String name, UnaryOperator<OffsetTranslator> translatorDecorator) {
        super(mesh, name);
        this.translatorDecorator = translatorDecorator;
        SimulatedMesh.SITE_NAMES.forEach(origin -> endOffsets.put(origin, 0L));
        catalog.set(createCatalog(1));
    }

    @Override
    OffsetTranslator startRecordPath(Worker worker) {
        ScriptedTranslator translator = new ScriptedTranslator(worker.process);
        translators.add(translator);
        return translatorDecorator.apply(translator);
    }

    TopicPartition getPartition(String origin) {
        return new OriginPartition(origin, TOPIC, 0).toLocalPartition(name);
    }

    String getOrigin(TopicPartition partition) {
        return partition.topic().equals(TOPIC)
                ? name
                : partition.topic().substring(0, partition.topic().indexOf('.'));
    }

    long getShift(String origin) {
        return origin.equals(name) ? 0 : 1_000L * name.length();
    }

    long getEndOffset(String origin) {
        return endOffsets.get(origin);
    }

    void setEndOffset(String origin, long originOffset) {
        long previousOffset = endOffsets.put(origin, originOffset);
        if (previousOffset != originOffset) {
            translators.forEach(translator ->
                    translator.changeListener.onChange(getPartition(origin), originOffset < previousOffset));
        }
    }

    void setCatalogCurrent(boolean current) {
        catalogCurrent = current;
        translators.forEach(translator ->
                endOffsets.keySet().forEach(origin -> translator.changeListener.onChange(getPartition(origin), false)));
    }

    void commitPosition(String group, String origin, long originOffset) {
        coordinator.commitOffset(
                group,
                getPartition(origin),
                new OffsetAndMetadata(originOffset + getShift(origin), Optional.of(0), ""));
    }

    /** Returns the origin offset at which a consumer would start here, or -1. */
    long fetchPosition(String group, String origin) {
        GroupRecord.OffsetCommit commit = coordinator.fetchOffset(group, getPartition(origin));
        return commit == null || commit.offset() == -1 ? -1 : commit.offset() - getShift(origin);
    }

    long joinGroup(String group, List<String> origins) {
        return coordinator.setSubscribedTopics(
                group,
                origins.stream().map(origin -> getPartition(origin).topic()).toList());
    }

    void leaveGroup(String group) {
        joinGroup(group, List.of());
    }

    boolean hasConflict(String group, String origin) {
        return queryShards(name, PositionsRequest.newBuilder().setGroup(group).build()).stream()
                .flatMap(summary -> summary.getPositionsList().stream())
                .anyMatch(position ->
                        position.getTopic().equals(getPartition(origin).topic())
                                && position.getPartition() == 0
                                && position.getConflictSitesCount() > 0);
    }

    /** Does what {@code failover} asks of the position owners. */
    void resolveConflicts(String group) {
        queryShards(
                name,
                PositionsRequest.newBuilder()
                        .setGroup(group)
                        .addResolveGroups(group)
                        .build());
    }

    /** Adds partitions, which have the offsets of the first. */
    void setPartitionCount(int partitionCount) {
        catalog.set(createCatalog(partitionCount));
    }

    private TopicCatalog createCatalog(int partitionCount) {
        Map<String, RemoteTopic> copies = new HashMap<>();
        for (String origin : SimulatedMesh.SITE_NAMES) {

            String topic = getPartition(origin).topic();
            copies.put(
                    topic,
                    new RemoteTopic(
                            new OriginTopic(origin, TOPIC, TOPIC_ID, partitionCount, Map.of()),
                            topic,
                            TOPIC_ID,
                            partitionCount,
                            1 << 20,
                            true));
        }
        return new TopicCatalog(true, Map.of(TOPIC, copies.remove(TOPIC).origin()), copies, Map.of());
    }
}
