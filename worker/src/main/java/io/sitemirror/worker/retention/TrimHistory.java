package io.sitemirror.worker.retention;

import io.sitemirror.worker.config.ReplicationConfig;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.Uuid;

/**
 * When a leader first saw that the origin of one partition no longer had records of its copy. The loss of an entry only
 * postpones a deletion.
 *
 * @param originTopicId the topic to which {@code logStarts} belong; zero if the origin does not export the partition
 * @param logStarts oldest first, with increasing offsets
 * @param replacements oldest first, with increasing offsets
 */
record TrimHistory(Uuid originTopicId, List<LogStart> logStarts, List<Replacement> replacements) {
    static final TrimHistory EMPTY = new TrimHistory(Uuid.ZERO_UUID, List.of(), List.of());

    /** A deletion is late by at most this fraction of its delay. */
    private static final int SAMPLES_PER_DELAY = 4;

    private static final int MAX_REPLACEMENT_COUNT = 32;

    /** The origin had deleted the records below {@code originOffset} by the wall-clock time {@code timeMs}. */
    record LogStart(long timeMs, long originOffset) {}

    /**
     * By {@code timeMs}, the history of the copy's records below {@code copyEndOffset} had ended at the origin.
     *
     * @param retentionMs the time limit of the topic then, which a later change does not shorten
     */
    record Replacement(long timeMs, long copyEndOffset, long retentionMs) {}

    boolean isEmpty() {
        return logStarts.isEmpty() && replacements.isEmpty();
    }

    /** Returns the origin's log start as it was seen by {@code timeMs}, or 0. */
    long findLogStart(long timeMs) {
        return logStarts.stream()
                .filter(sample -> sample.timeMs() <= timeMs)
                .mapToLong(LogStart::originOffset)
                .max()
                .orElse(0);
    }

    /** Returns the copy offset below which the replaced records had expired by {@code timeMs}, or 0. */
    long findExpiredEnd(long timeMs, long minRetentionMs) {
        return replacements.stream()
                .filter(entry -> timeMs - entry.timeMs() >= Math.max(entry.retentionMs(), minRetentionMs))
                .mapToLong(Replacement::copyEndOffset)
                .max()
                .orElse(0);
    }

    /** Adds the origin's current log start. A restore of the origin lowers it, and voids the higher samples. */
    TrimHistory addLogStart(Uuid topicId, LogStart current, ReplicationConfig config) {
        List<LogStart> samples = new ArrayList<>(topicId.equals(originTopicId) ? logStarts : List.of());
        samples.removeIf(sample -> sample.originOffset() > current.originOffset());
        if (current.originOffset()
                > (samples.isEmpty() ? 0 : samples.get(samples.size() - 1).originOffset())) {
            samples.add(current);
            samples = thinSamples(samples, current.timeMs(), config);
        }
        return new TrimHistory(topicId, List.copyOf(samples), replacements);
    }

    /** Makes the replacements cover exactly the copy's offsets from {@code copyStartOffset} to the end of {@code current}. */
    TrimHistory addReplacement(long copyStartOffset, Replacement current) {
        List<Replacement> entries = new ArrayList<>();
        long coveredEndOffset = copyStartOffset;
        for (Replacement entry : replacements) {
            long endOffset = Math.min(entry.copyEndOffset(), current.copyEndOffset());
            if (endOffset > coveredEndOffset) {
                entries.add(new Replacement(entry.timeMs(), endOffset, entry.retentionMs()));
                coveredEndOffset = endOffset;
            }
        }
        if (current.copyEndOffset() > coveredEndOffset) {
            long retentionMs = entries.size() < MAX_REPLACEMENT_COUNT
                    ? 0
                    : entries.remove(entries.size() - 1).retentionMs();
            entries.add(new Replacement(
                    current.timeMs(), current.copyEndOffset(), Math.max(retentionMs, current.retentionMs())));
        }
        return new TrimHistory(originTopicId, logStarts, List.copyOf(entries));
    }

    private static List<LogStart> thinSamples(List<LogStart> samples, long nowMs, ReplicationConfig config) {
        long delayMs = config.deletionDelay().toMillis();
        long maxAgeMs = delayMs + config.peerRetention().toMillis();
        List<LogStart> kept = new ArrayList<>();
        for (int index = 0; index < samples.size() - 1; index++) {
            LogStart sample = samples.get(index);
            long successorAgeMs = nowMs - samples.get(index + 1).timeMs();
            long spacingMs = (successorAgeMs < delayMs ? delayMs : maxAgeMs) / SAMPLES_PER_DELAY;
            if (successorAgeMs < maxAgeMs
                    && (kept.isEmpty()
                            || samples.get(index + 1).timeMs()
                                            - kept.get(kept.size() - 1).timeMs()
                                    > spacingMs)) {
                kept.add(sample);
            }
        }
        kept.add(samples.get(samples.size() - 1));
        return kept;
    }
}
