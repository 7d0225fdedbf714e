package io.sitemirror.worker.position.query;

import io.sitemirror.worker.position.core.TranslationState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One position of a group at one site. Offsets are -1 if there are none.
 *
 * @param topic the local topic name
 * @param source the site of the current checkpoint, or empty
 * @param originOffset the checkpoint, as an offset of the origin partition
 * @param committedOffset the local offset at which a consumer would start
 * @param missingRecordCount for a clamped position, how many origin offsets the copy lacks to reach the checkpoint
 * @param ageMs all commits at {@code source} that are older than this are reflected; null if unknown
 * @param conflictSites the sites that consume the partition independently
 */
public record PositionReport(
        String topic,
        int partition,
        String source,
        long originOffset,
        long committedOffset,
        TranslationState state,
        long missingRecordCount,
        @Nullable Long ageMs,
        List<String> conflictSites) {}
