package io.sitemirror.worker.position.model;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.offsetsync.ConvertedCommit;
import io.sitemirror.worker.offsetsync.OriginGap;
import io.sitemirror.worker.proto.CheckpointGeneration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rarely changing facts that other sites need about a commit.
 *
 * @param patterns the subscription's broker-side patterns; null if no member subscribed to the topic
 * @param exact see {@link ConvertedCommit}
 * @param gaps see {@link ConvertedCommit}
 * @param staleEpoch see {@link ConvertedCommit}; only the committing site uses it
 * @param foreign whether another replicator has probably made the commit, so that any site's own commit is better
 * @param statefulStreams whether the committing site has state topics of the group, which other sites may not see
 * @param topicDeleted whether the checkpoint is retired, and its origin has deleted the topic
 * @param lastCommitTimeMs when the group last committed at the site, or 0. Only a run that has ended has it.
 *     It orders no offsets
 * @param ambiguousRewind whether the site's last rewind may have been a late or compacted commit of no rewind
 * @param assignedWithEpoch whether the consumer uses {@code assign()} and commits leader epochs
 * @param newPartition whether this is the origin's seed of a partition that is younger than the group
 */
public record CommitDetails(
        @Nullable List<String> patterns,
        boolean exact,
        @Nullable List<OriginGap> gaps,
        int staleEpoch,
        boolean foreign,
        boolean statefulStreams,
        boolean topicDeleted,
        long lastCommitTimeMs,
        boolean ambiguousRewind,
        boolean assignedWithEpoch,
        boolean newPartition) {
    public static final CommitDetails UNKNOWN = new CommitDetails(null, true, null);

    public CommitDetails(@Nullable List<String> patterns, boolean exact, @Nullable List<OriginGap> gaps) {
        this(patterns, exact, gaps, OriginPosition.UNKNOWN_EPOCH, false, false, false, 0, false, false, false);
    }

    public CommitDetails withConversion(ConvertedCommit converted) {
        return new CommitDetails(
                patterns,
                converted.exact(),
                converted.gaps(),
                converted.staleEpoch(),
                foreign,
                statefulStreams,
                false,
                0,
                ambiguousRewind,
                assignedWithEpoch,
                newPartition);
    }

    public CommitDetails withCommitFacts(@Nullable List<String> newPatterns, boolean isForeign, boolean isStateful) {
        return new CommitDetails(
                newPatterns,
                exact,
                gaps,
                staleEpoch,
                isForeign,
                isStateful,
                false,
                0,
                ambiguousRewind,
                assignedWithEpoch,
                newPartition);
    }

    public CommitDetails withDeletedTopic() {
        return new CommitDetails(
                patterns,
                exact,
                gaps,
                staleEpoch,
                foreign,
                statefulStreams,
                true,
                0,
                ambiguousRewind,
                assignedWithEpoch,
                newPartition);
    }

    public CommitDetails withLastCommitTime(long timeMs) {
        return new CommitDetails(
                patterns,
                exact,
                gaps,
                staleEpoch,
                foreign,
                statefulStreams,
                topicDeleted,
                timeMs,
                ambiguousRewind,
                assignedWithEpoch,
                newPartition);
    }

    public CommitDetails withAmbiguousRewind() {
        return new CommitDetails(
                patterns,
                exact,
                gaps,
                staleEpoch,
                foreign,
                statefulStreams,
                topicDeleted,
                lastCommitTimeMs,
                true,
                assignedWithEpoch,
                newPartition);
    }

    public CommitDetails withAssignedEpoch(boolean hasEpoch) {
        return hasEpoch == assignedWithEpoch
                ? this
                : new CommitDetails(
                        patterns,
                        exact,
                        gaps,
                        staleEpoch,
                        foreign,
                        statefulStreams,
                        topicDeleted,
                        lastCommitTimeMs,
                        ambiguousRewind,
                        hasEpoch,
                        newPartition);
    }

    /** Returns the details of the origin's seed in a partition that is younger than the group. */
    public static CommitDetails ofNewPartition() {
        return new CommitDetails(
                null, true, null, OriginPosition.UNKNOWN_EPOCH, false, false, false, 0, false, false, true);
    }

    static CommitDetails fromProto(CheckpointGeneration message) {
        return new CommitDetails(
                message.getSubscribed() ? List.copyOf(message.getPatternsList()) : null,
                !message.getInexact(),
                message.getOnCopy()
                        ? message.getGapsList().stream()
                                .map(gap -> new OriginGap(decodePoint(gap.getStart()), decodePoint(gap.getEnd())))
                                .toList()
                        : null,
                message.hasStaleEpoch() ? message.getStaleEpoch() : OriginPosition.UNKNOWN_EPOCH,
                message.getForeign(),
                message.getStatefulStreams(),
                message.getTopicDeleted(),
                message.getLastCommitTimeMs(),
                message.getAmbiguousRewind(),
                message.getAssignedWithEpoch(),
                message.getNewPartition());
    }

    void writeTo(CheckpointGeneration.Builder message) {
        message.setStatefulStreams(statefulStreams)
                .setTopicDeleted(topicDeleted)
                .setAssignedWithEpoch(assignedWithEpoch)
                .setNewPartition(newPartition)
                .setAmbiguousRewind(ambiguousRewind);
        message.setInexact(!exact).setForeign(foreign).setLastCommitTimeMs(lastCommitTimeMs);
        if (staleEpoch >= 0) {
            message.setStaleEpoch(staleEpoch);
        }
        if (patterns != null) {
            message.setSubscribed(true).addAllPatterns(patterns);
        }
        if (gaps != null) {
            message.setOnCopy(true);
            gaps.forEach(gap -> message.addGaps(CheckpointGeneration.Gap.newBuilder()
                    .setStart(encodePoint(gap.start()))
                    .setEnd(encodePoint(gap.end()))));
        }
    }

    private static OriginPosition decodePoint(CheckpointGeneration.Point point) {
        return new OriginPosition(TopicIds.fromProto(point.getTopicId()), point.getLeaderEpoch(), point.getOffset());
    }

    private static CheckpointGeneration.Point.Builder encodePoint(OriginPosition position) {
        return CheckpointGeneration.Point.newBuilder()
                .setTopicId(TopicIds.toProto(position.topicId()))
                .setLeaderEpoch(position.leaderEpoch())
                .setOffset(position.offset());
    }
}
