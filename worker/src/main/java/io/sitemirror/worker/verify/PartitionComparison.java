package io.sitemirror.worker.verify;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.proto.DigestRange;
import io.sitemirror.worker.proto.DigestResult;
import io.sitemirror.worker.proto.RecordDigest;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** Compares one partition of a copy with its origin, one contiguous range of origin offsets at a time. */
final class PartitionComparison {
    private final List<RecordDigest> pendingRecords = new ArrayList<>();

    /** For compacted topics: records absent from the copy that no later record with their key has superseded yet. */
    private final Map<Long, Long> absentOffsetsByKeyHash = new Long2LongOpenHashMap();

    private final TopicPartition partition;
    private final String originTopic;
    private final boolean completeFromStart;
    private final VerificationReport report;
    private @Nullable OriginHeader lastHeader;
    private long firstOffset;
    private long trailingOffsets;
    private boolean hasReplacedOrigin;

    /** {@code completeFromStart} is whether the copy must also hold every origin record before its own first. */
    PartitionComparison(
            TopicPartition partition, String originTopic, boolean completeFromStart, VerificationReport report) {
        this.partition = partition;
        this.originTopic = originTopic;
        this.completeFromStart = completeFromStart;
        this.report = report;
    }

    /** Adds the copy's next record. If it starts a new range, {@code comparePendingRange} runs first. */
    void addRecord(LogRecord record, RecordHasher hasher, Runnable comparePendingRange) {
        List<Header> headers = Arrays.asList(record.headers());
        OriginHeader header = OriginHeader.find(record.headers()).orElse(null);
        if (header == null) {
            if (lastHeader == null) {
                report.uncomparableRecords++;
                firstOffset = Long.MAX_VALUE;
            } else {
                report.addDifference(
                        partition, "the record at local offset " + record.offset() + " has no origin header");
            }
            return;
        }
        if (lastHeader == null) {
            firstOffset = completeFromStart ? Math.min(firstOffset, header.offset()) : header.offset();
        } else if (!header.topicId().equals(lastHeader.topicId())) {
            comparePendingRange.run();
            firstOffset = 0;
        } else if (header.offset() <= lastHeader.offset()) {
            if (header.leaderEpoch() <= lastHeader.leaderEpoch()) {
                report.addDifference(
                        partition,
                        "origin offset " + header.offset() + " is repeated or out of order at local offset "
                                + record.offset());
                return;
            }
            comparePendingRange.run();
            firstOffset = header.offset();
        }
        lastHeader = header;
        pendingRecords.add(hasher.hashRecord(record, header.offset(), headers.subList(0, headers.size() - 1)));
    }

    int getAbsentKeyCount() {
        return absentOffsetsByKeyHash.size();
    }

    DigestRange createPendingRange() {
        return DigestRange.newBuilder()
                .setTopic(originTopic)
                .setPartition(partition.partition())
                .setFirstOffset(firstOffset)
                .setEndOffset(getEndOffset())
                .setDigest(pendingRecords.stream()
                        .mapToLong(RecordDigest::getContentHash)
                        .sum())
                .build();
    }

    /** Applies the origin's answer for the range of {@link #createPendingRange}. */
    void applyResult(DigestResult result) {
        boolean sameTopic =
                lastHeader != null && lastHeader.topicId().toString().equals(result.getTopicId());
        if (!sameTopic) {
            report.uncomparableRecords += pendingRecords.size();
            hasReplacedOrigin |=
                    !pendingRecords.isEmpty() && !result.getTopicId().isEmpty();
        } else if (result.getMatches()) {
            report.identicalRecords += pendingRecords.size();
            pendingRecords.forEach(record -> absentOffsetsByKeyHash.remove(record.getKeyHash()));
        } else {
            compareRecords(result);
        }
        trailingOffsets = Math.max(
                0, result.getLastStableOffset() - Math.max(result.getLogStartOffset(), sameTopic ? getEndOffset() : 0));
        if (lastHeader != null) {
            firstOffset = getEndOffset();
        }
        pendingRecords.clear();
    }

    void finishComparison() {
        absentOffsetsByKeyHash.values().stream()
                .mapToLong(Long::longValue)
                .sorted()
                .forEach(this::reportMissingRecord);
        report.trailingOffsets += trailingOffsets;
        if (hasReplacedOrigin) {
            report.replacedTopics.add(partition.topic());
        }
        report.partitionCount++;
    }

    private void compareRecords(DigestResult result) {
        int copyIndex = 0;
        for (RecordDigest originRecord : result.getRecordsList()) {
            copyIndex = skipRecordsAbsentAtOrigin(copyIndex, originRecord.getOffset(), result);
            absentOffsetsByKeyHash.remove(originRecord.getKeyHash());
            if (copyIndex < pendingRecords.size()
                    && pendingRecords.get(copyIndex).getOffset() == originRecord.getOffset()) {
                if (pendingRecords.get(copyIndex++).equals(originRecord)) {
                    report.identicalRecords++;
                } else {
                    report.addDifference(
                            partition,
                            "origin offset " + originRecord.getOffset() + " has different content in the copy");
                }
            } else if (!result.getCompacted()) {
                reportMissingRecord(originRecord.getOffset());
            } else if (!originRecord.getTombstone()) {
                absentOffsetsByKeyHash.put(originRecord.getKeyHash(), originRecord.getOffset());
            }
        }
        skipRecordsAbsentAtOrigin(copyIndex, result.getListedEndOffset(), result);
        if (result.getListedEndOffset() < getEndOffset()) {
            report.addDifference(
                    partition,
                    "origin offsets " + result.getListedEndOffset() + " to " + (getEndOffset() - 1)
                            + " hold too many records that the copy lacks to list them");
        }
    }

    /** Accounts for the pending records from {@code firstIndex} that lie below {@code endOffset}; returns the next index. */
    private int skipRecordsAbsentAtOrigin(int firstIndex, long endOffset, DigestResult result) {
        int index = firstIndex;
        for (; index < pendingRecords.size() && pendingRecords.get(index).getOffset() < endOffset; index++) {
            long offset = pendingRecords.get(index).getOffset();
            if (result.getCompacted() || offset < result.getLogStartOffset()) {
                report.uncomparableRecords++;
            } else {
                report.addDifference(partition, "origin offset " + offset + " is in the copy but not at the origin");
            }
        }
        return index;
    }

    private void reportMissingRecord(long originOffset) {
        report.addDifference(partition, "origin offset " + originOffset + " is missing from the copy");
    }

    private long getEndOffset() {
        return lastHeader == null ? 0 : lastHeader.offset() + 1;
    }
}
