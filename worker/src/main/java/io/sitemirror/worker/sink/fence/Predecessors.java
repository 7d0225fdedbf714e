package io.sitemirror.worker.sink.fence;

import io.sitemirror.worker.sink.fence.CopyTailSummary.Producer;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What a copy's tail shows about the sessions that may still append to it. An expired transactional ID gets a new
 * producer ID, whose markers fence nobody.
 *
 * @param fenced whether each of those sessions uses the primary producer ID or a backfill ID that has been fenced
 * @param unfencedWriter the producer of the last copied batch if it is not fenced, so that a claim must continue it
 * @param producerIds unless {@code fenced}, the other producer IDs that those sessions may use
 * @param primaryIsLast whether no marker shows that the primary producer ID may have been replaced
 */
public record Predecessors(
        boolean fenced, @Nullable Producer unfencedWriter, Set<Long> producerIds, boolean primaryIsLast) {
    /**
     * Follows the right to append from {@code lastWriter} through the markers of {@code tail}.
     *
     * @param lastWriter the producer of the last copied batch, if it is known
     * @param isFencedBackfillId tests whether the caller has fenced a producer ID
     * @param assumeUnfenced whether there is other evidence of a predecessor that is not fenced
     */
    static Predecessors find(
            CopyTailSummary tail,
            @Nullable Producer lastWriter,
            FencePlan plan,
            LongPredicate isFencedBackfillId,
            boolean assumeUnfenced) {
        long primaryId = plan.primary().producerId();
        Producer writer = lastWriter;
        Set<Long> successorIds = new HashSet<>();
        Set<Long> producerIds = new HashSet<>();
        boolean nextMarkerSucceeds = writer == null;
        boolean backfillIdUnfenced = false;
        boolean primaryIsLast = true;
        for (Producer marker : tail.getSinkMarkers()) {
            boolean ofWriter = writer == null
                    ? nextMarkerSucceeds || successorIds.contains(marker.id())
                    : marker.id() == writer.id();
            if (ofWriter && marker.epoch() >= MarkerWriter.FIRST_RESERVED_EPOCH) {
                writer = null;
                successorIds.add(marker.id());
                nextMarkerSucceeds = true;
            } else if (writer == null ? nextMarkerSucceeds : !ofWriter) {
                successorIds.add(marker.id());
                nextMarkerSucceeds = false;
            } else if (writer != null
                    && writer.epoch() == 0
                    && marker.epoch() > 0
                    && (!successorIds.isEmpty() || tail.followsClaim(marker))) {
                // A claim continues a primary ID whose marker precedes the tail.
                if (successorIds.isEmpty() && plan.producerStates().containsKey(primaryId)) {
                    successorIds.add(primaryId);
                }
                // Either a successor has fenced a backfill ID, or this is a primary ID that started at epoch 0.
                successorIds.add(writer.id());
                writer = null;
            } else if (writer != null) {
                writer = marker;
            }
            if (marker.id() == primaryId) {
                primaryIsLast = true;
            } else if (!isFencedBackfillId.test(marker.id())) {
                producerIds.add(marker.id());
                backfillIdUnfenced |= tail.isUnfencedProducer(marker.id());
                primaryIsLast &= lastWriter != null && marker.id() == lastWriter.id();
            }
        }
        if (writer != null && writer.id() != primaryId && !isFencedBackfillId.test(writer.id())) {
            producerIds.add(writer.id());
            return new Predecessors(false, writer, producerIds, false);
        }
        boolean primarySucceeds = writer != null || successorIds.isEmpty() || successorIds.contains(primaryId);
        return primarySucceeds && !backfillIdUnfenced && !assumeUnfenced
                ? new Predecessors(true, null, Set.of(), primaryIsLast)
                : new Predecessors(false, null, producerIds, false);
    }
}
