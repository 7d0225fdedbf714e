package io.sitemirror.worker.verify;

import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.RangeReader;
import io.sitemirror.worker.kafka.fetch.RangeReader.OffsetRange;
import io.sitemirror.worker.proto.DigestRange;
import io.sitemirror.worker.proto.DigestRequest;
import io.sitemirror.worker.proto.DigestResponse;
import io.sitemirror.worker.proto.DigestResult;
import io.sitemirror.worker.proto.RecordDigest;
import io.sitemirror.worker.topic.OriginTopic;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/** The origin's answer to one {@link DigestRequest}. */
final class OriginDigests implements RangeReader.RecordHandler {
    /** Keeps a response, at up to 33 bytes per record, below the link's message limit. */
    static final int MAX_LISTED_RECORDS = 120_000;

    private static final class RangeState {
        private final DigestResult.Builder result = DigestResult.newBuilder();
        private final DigestRange range;
        private long digest;

        RangeState(DigestRange range) {
            this.range = range;
            result.setListedEndOffset(range.getEndOffset());
        }

        DigestResult buildResult() {
            return (digest == range.getDigest() ? result.setMatches(true).clearRecords() : result).build();
        }
    }

    private final Map<TopicPartition, RangeState> exportedRanges = new HashMap<>();
    private final RecordHasher hasher = new RecordHasher();
    private final boolean payloadsOnly;
    private int listedRecordCount;

    private OriginDigests(boolean payloadsOnly) {
        this.payloadsOnly = payloadsOnly;
    }

    /** Reads the requested ranges, but only those of {@code exportedTopics}. Blocks. */
    static DigestResponse answerRequest(
            DigestRequest request,
            Map<String, OriginTopic> exportedTopics,
            Function<IsolationLevel, RangeReader> readerFactory) {
        OriginDigests digests = new OriginDigests(request.getPayloadsOnly());
        List<RangeState> states =
                request.getRangesList().stream().map(RangeState::new).toList();
        for (RangeState state : states) {
            OriginTopic topic = exportedTopics.get(state.range.getTopic());
            int partition = state.range.getPartition();
            if (topic != null && partition >= 0 && partition < topic.partitionCount()) {
                state.result
                        .setTopicId(topic.topicId().toString())
                        .setCompacted(topic.isCompacted())
                        .setCompactionDisabled(!topic.isCompacted());
                digests.exportedRanges.put(new TopicPartition(topic.name(), partition), state);
            }
        }
        if (request.getHighWatermarks()) {
            try (RangeReader reader = readerFactory.apply(IsolationLevel.READ_UNCOMMITTED)) {
                reader.getLogRanges(digests.exportedRanges.keySet()).forEach(digests::setHighWatermark);
            }
        }
        try (RangeReader reader = readerFactory.apply(IsolationLevel.READ_COMMITTED)) {
            Map<TopicPartition, OffsetRange> ranges = reader.getLogRanges(digests.exportedRanges.keySet());
            ranges.replaceAll(digests::intersectWithRequest);
            if (request.hasMinTimestampMs()) {
                digests.searchTimestamp(reader, ranges, Math.max(0, request.getMinTimestampMs()));
            } else {
                reader.readRanges(ranges, digests);
            }
        }
        return DigestResponse.newBuilder()
                .setPayloadsOnly(request.getPayloadsOnly())
                .addAllResults(states.stream().map(RangeState::buildResult).toList())
                .build();
    }

    private void searchTimestamp(RangeReader reader, Map<TopicPartition, OffsetRange> ranges, long timestampMs) {
        reader.listOffsets(Set.copyOf(ranges.keySet()), timestampMs)
                .forEach((partition, lowerBound) -> ranges.computeIfPresent(
                        partition,
                        (unused, range) -> lowerBound < 0
                                ? null
                                : new OffsetRange(Math.max(range.firstOffset(), lowerBound), range.endOffset())));
        reader.readRanges(ranges, (partition, record) -> {
            boolean found = record.timestamp() >= timestampMs;
            if (found) {
                Objects.requireNonNull(exportedRanges.get(partition))
                        .result
                        .setTimestampFound(true)
                        .setFoundRecord(hasher.hashRecord(record, record.offset(), Arrays.asList(record.headers())))
                        .setFoundTimestampMs(record.timestamp());
            }
            return !found;
        });
    }

    private void setHighWatermark(TopicPartition partition, OffsetRange log) {
        Objects.requireNonNull(exportedRanges.get(partition)).result.setHighWatermark(log.endOffset());
    }

    private OffsetRange intersectWithRequest(TopicPartition partition, OffsetRange log) {
        RangeState state = Objects.requireNonNull(exportedRanges.get(partition));
        state.result.setLogStartOffset(log.firstOffset()).setLastStableOffset(log.endOffset());
        return new OffsetRange(
                Math.max(log.firstOffset(), state.range.getFirstOffset()),
                Math.min(log.endOffset(), state.range.getEndOffset()));
    }

    /** An earlier {@code cleanup.policy} may have compacted the range. */
    @Override
    public void handleCompactedOffsets(TopicPartition partition) {
        Objects.requireNonNull(exportedRanges.get(partition)).result.setCompacted(true);
    }

    @Override
    public boolean handleRecord(TopicPartition partition, LogRecord record) {
        RangeState state = Objects.requireNonNull(exportedRanges.get(partition));
        RecordDigest recordDigest = payloadsOnly
                ? hasher.hashPayload(record)
                : hasher.hashRecord(record, record.offset(), Arrays.asList(record.headers()));
        state.digest += recordDigest.getContentHash();
        if (listedRecordCount < MAX_LISTED_RECORDS) {
            listedRecordCount++;
            state.result.addRecords(recordDigest);
        } else {
            state.result.setListedEndOffset(Math.min(state.result.getListedEndOffset(), record.offset()));
        }
        return true;
    }
}
