package io.sitemirror.worker.retention;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.offsetsync.map.CopyId;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.OffsetRange;
import io.sitemirror.worker.proto.DigestResult;
import io.sitemirror.worker.topic.OriginTopic;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InterruptException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** How far the <em>peers</em>, the other targets of an origin, are known to have copied it. */
final class PeerProgress {
    private static final Logger LOG = LoggerFactory.getLogger(PeerProgress.class);

    /** A copy is complete up to the origin offset {@code endOffset}. A fill from a peer starts at its last record. */
    private record CopyEnd(String topicId, long endOffset, long lastRecordOffset) {
        boolean reaches(CopyEnd other) {
            return topicId.equals(other.topicId) && endOffset >= other.endOffset;
        }
    }

    private static final class PartitionState {
        final Map<String, CopyEnd> endsByPeer = new HashMap<>();

        @Nullable
        CopyEnd previousLocalEnd;
    }

    private final Map<CopyId, PartitionState> states = new HashMap<>();
    private final Set<String> failedPeers = new HashSet<>();
    private final Set<Uuid> laggingTopicIds = new HashSet<>();
    private final RetentionContext context;

    PeerProgress(RetentionContext context) {
        this.context = context;
    }

    static List<String> listPeers(MirrorConfig config, String localSite, OriginTopic origin) {
        return config.getOtherSites(localSite).stream()
                .filter(site -> !site.equals(origin.site()) && config.hasFlow(origin.site(), site, origin.name()))
                .toList();
    }

    /** Returns a site's answer about its copy with {@code map}. */
    static DigestResult describeCopyEnd(OffsetMap map) {
        if (map.segments().isEmpty()) {
            return DigestResult.getDefaultInstance();
        }
        int lastIndex = map.segments().size() - 1;
        OriginPosition end = map.getSegmentEnd(lastIndex);
        OffsetRange lastRange = map.getLastRange();
        return DigestResult.newBuilder()
                .setTopicId(end.topicId().toString())
                .setCopiedEndOffset(end.offset())
                .setLastRecordOffset(
                        lastRange != null && map.findSegmentIndex(lastRange.copyOffset()) == lastIndex
                                ? lastRange.getOriginEndOffset() - 1
                                : end.offset())
                .build();
    }

    /** Forgets the copies other than {@code topicIds}. */
    void startRound(Set<Uuid> topicIds) {
        states.keySet().removeIf(copy -> !topicIds.contains(copy.topicId()));
        failedPeers.clear();
        laggingTopicIds.clear();
    }

    /** Asks the peers about {@code partitions}, which have one origin site. One that does not answer keeps its last end. */
    void refreshEnds(List<CopyPartition> partitions) {
        for (String peer : context.config().get().getOtherSites(context.site())) {
            List<CopyPartition> shared = partitions.stream()
                    .filter(partition -> getPeers(partition).contains(peer))
                    .toList();
            if (!shared.isEmpty()
                    && !failedPeers.contains(peer)
                    && context.sites().isReachable(peer)) {
                fetchEnds(peer, shared);
            }
        }
        for (CopyPartition partition : partitions) {
            PartitionState state = getState(partition);
            state.endsByPeer.keySet().retainAll(getPeers(partition));
            CopyEnd previous = state.previousLocalEnd;
            if (previous != null && state.endsByPeer.values().stream().anyMatch(end -> !end.reaches(previous))) {
                laggingTopicIds.add(partition.copy().topicId());
            }
            state.previousLocalEnd = findLocalEnd(partition);
        }
    }

    /** Returns {@link TrimPlan.Inputs#peerOffset}, as of the last {@link #refreshEnds}. */
    long getPeerOffset(CopyPartition partition) {
        PartitionState state = getState(partition);
        CopyEnd localEnd = state.previousLocalEnd;
        long offset = Long.MAX_VALUE;
        for (String peer : getPeers(partition)) {
            CopyEnd end = state.endsByPeer.get(peer);
            if (end == null || localEnd == null || !end.topicId().equals(localEnd.topicId())) {
                return -1;
            }
            offset = Math.min(offset, end.reaches(localEnd) ? Long.MAX_VALUE : end.lastRecordOffset());
        }
        return offset;
    }

    /** Returns the copies of which a peer lacks records that this site already had in the previous round. */
    Set<Uuid> getLaggingTopicIds() {
        return Set.copyOf(laggingTopicIds);
    }

    private void fetchEnds(String peer, List<CopyPartition> partitions) {
        try {
            List<DigestResult> results = context.sites()
                    .sendRequest(
                            peer,
                            CopyPartition.createRequest(partitions)
                                    .setCopyEnds(true)
                                    .build())
                    .getResultsList();
            for (int index = 0; index < partitions.size(); index++) {
                CopyEnd end = toCopyEnd(results.get(index));
                getState(partitions.get(index)).endsByPeer.compute(peer, (unused, previous) -> end);
            }
        } catch (InterruptException e) {
            throw e;
        } catch (KafkaException e) {
            LOG.info("Cannot learn how far site {} has copied, so copies retain more: {}", peer, e.getMessage());
            failedPeers.add(peer);
        }
    }

    private @Nullable CopyEnd findLocalEnd(CopyPartition partition) {
        return toCopyEnd(describeCopyEnd(context.offsetMaps().apply(partition.getId())));
    }

    private static @Nullable CopyEnd toCopyEnd(DigestResult result) {
        return result.getTopicId().isEmpty()
                ? null
                : new CopyEnd(result.getTopicId(), result.getCopiedEndOffset(), result.getLastRecordOffset());
    }

    List<String> getPeers(CopyPartition partition) {
        return listPeers(
                context.config().get(), context.site(), partition.copy().origin());
    }

    private PartitionState getState(CopyPartition partition) {
        return states.computeIfAbsent(partition.getId(), unused -> new PartitionState());
    }
}
